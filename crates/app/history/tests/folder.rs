//! A history store in a folder. The tests of `superbuilder` have one in S3.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sb_history::{Copies, Credentials, Depth, History, Location};
use sb_host::{HistoryObject, HistoryUse};

const PIECE: u64 = 256 << 10;

fn open(folder: &Path) -> Arc<History> {
    let history = History::new(Location::Folder(folder.into()), Credentials::Environment);
    history.create().unwrap();
    history
}

/// Two pieces and a little more, of which a quarter is random.
fn put(history: &Arc<History>) -> (HistoryObject, Vec<u8>) {
    let contents = Vec::from_iter((0..2 * PIECE + 5).map(|_| rand::random::<u8>() % 4));
    (history.visit(HistoryUse::Move).put(&contents).unwrap(), contents)
}

fn file_of(folder: &Path, object: HistoryObject) -> PathBuf {
    let name = const_hex::encode(object.hash.0);
    folder.join("history").join(&name[..2]).join(name)
}

#[test]
fn any_range_reads_back_as_it_was_put() {
    let folder = tempfile::tempdir().unwrap();
    let history = open(folder.path());
    let (object, contents) = put(&history);
    assert!(fs::metadata(file_of(folder.path(), object)).unwrap().len() < object.bytes / 2);

    let edges = [0, 1, PIECE - 1, PIECE, PIECE + 1, 2 * PIECE, object.bytes];
    for (place, start) in edges.into_iter().enumerate() {
        for &end in &edges[place..] {
            let read = history.visit(HistoryUse::Answer).read(object, start..end).unwrap();
            assert!(read == contents[start as usize..end as usize], "{start}..{end}");
        }
    }
    assert!(history.visit(HistoryUse::Answer).read(object, 0..object.bytes + 1).is_err());
}

#[test]
fn an_object_that_is_altered_cut_short_swapped_or_gone_is_an_error_whatever_is_cached() {
    let folder = tempfile::tempdir().unwrap();
    let history = open(folder.path());
    let [object, other] = [put(&history).0, put(&history).0];
    let file = file_of(folder.path(), object);
    let stored = fs::read(&file).unwrap();
    history.visit(HistoryUse::Answer).read(object, 0..object.bytes).unwrap();
    let altered = |place: usize| [&stored[..place], &[!stored[place]], &stored[place + 1..]].concat();
    let read = || history.visit(HistoryUse::Probe).read(object, 0..object.bytes);

    let swapped = fs::read(file_of(folder.path(), other)).unwrap();
    for wrong in [altered(0), altered(17), altered(stored.len() - 1), stored[..500].to_vec(), swapped, vec![]]
    {
        fs::write(&file, wrong).unwrap();
        assert!(read().is_err());
    }
    fs::remove_file(&file).unwrap();
    assert!(read().is_err());
    fs::write(&file, &stored).unwrap();
    assert!(read().is_ok());
}

#[test]
fn nothing_is_written_where_a_mount_has_gone() {
    let folder = tempfile::tempdir().unwrap();
    let history = open(folder.path());
    put(&history);
    fs::remove_dir_all(folder.path().join("history")).unwrap();

    assert!(history.visit(HistoryUse::Move).put(b"more").unwrap_err().to_string().contains("mount it"));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn a_copy_takes_each_intact_object_once_and_names_a_damaged_one() {
    let [from, to] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, copy] = [&from, &to].map(|folder| open(folder.path()));
    let [(intact, contents), (damaged, _)] = [put(&source), put(&source)];
    let stored = fs::read(file_of(from.path(), damaged)).unwrap();
    fs::write(file_of(from.path(), damaged), &stored[..stored.len() - 1]).unwrap();

    let fill = |depth| copy.fill_from(&source, copy.lacking(&[damaged, intact], depth).unwrap()).unwrap();
    assert_eq!(fill(Depth::Table).lacking.0, [damaged]);
    assert!(copy.visit(HistoryUse::Answer).read(intact, 0..intact.bytes).unwrap() == contents);
    assert!(!file_of(to.path(), damaged).exists());

    fs::write(file_of(from.path(), damaged), &stored).unwrap();
    assert_eq!([(); 2].map(|()| fill(Depth::Table).bytes), [stored.len() as u64, 0]);

    let (last, most) = stored.split_last().unwrap();
    for (wrong, depth) in
        [(vec![], Depth::Table), (most.to_vec(), Depth::Table), ([most, &[!last]].concat(), Depth::Whole)]
    {
        fs::write(file_of(to.path(), damaged), wrong).unwrap();
        assert_eq!(fill(depth).bytes, stored.len() as u64);
    }
}

#[test]
fn a_job_reads_on_many_threads_and_hears_when_it_has_asked_for_too_much() {
    let folder = tempfile::tempdir().unwrap();
    let history = open(folder.path());
    // More than the cache holds.
    let put = |number: u32| history.visit(HistoryUse::Move).put(&number.to_le_bytes()).unwrap();
    let objects = Vec::from_iter((0..300).map(put));
    let (visit, all_run) =
        (Copies(vec![history.clone()]).visit(HistoryUse::Answer), std::sync::Barrier::new(3));
    visit.together(3, &|| {
        all_run.wait();
        let error = objects.iter().cycle().find_map(|&object| visit.read(object, 0..4).err());
        assert_eq!(error.unwrap().kind(), std::io::ErrorKind::QuotaExceeded);
    });
}

#[test]
fn a_copy_that_gives_an_error_is_mended_like_one_that_is_missing() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let copies = Copies(folders.iter().map(|folder| open(folder.path())).collect());
    let object = copies.visit(HistoryUse::Move).put(b"block").unwrap();
    let file = file_of(folders[0].path(), object);
    fs::remove_file(&file).unwrap();
    std::os::unix::fs::symlink(&file, &file).unwrap();
    assert!(copies.0[0].lacking(&[object], Depth::Table).is_err());

    assert!(copies.visit(HistoryUse::Move).mend(object, Depth::Table).unwrap());
    assert_eq!(copies.visit(HistoryUse::Probe).read_every_copy(object, 0..5).unwrap(), b"block");
}

#[test]
fn an_object_that_cannot_be_read_keeps_no_other_from_being_copied() {
    let [from, to] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, copy] = [&from, &to].map(|folder| open(folder.path()));
    let objects = Vec::from_iter((0..20).map(|byte| source.visit(HistoryUse::Move).put(&[byte]).unwrap()));
    let file = file_of(from.path(), objects[0]);
    fs::remove_file(&file).unwrap();
    std::os::unix::fs::symlink(&file, &file).unwrap();
    let lacking = || copy.lacking(&objects, Depth::Whole).unwrap();

    assert!(copy.fill_from(&source, lacking()).is_err());

    assert_eq!(lacking().0, objects[..1]);
}

#[test]
fn a_folder_that_was_only_filled_does_not_pass_for_the_replicas_store() {
    let [real, local] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [store, stand_in] = [&real, &local].map(|folder| open(folder.path()));
    store.visit(HistoryUse::Probe).put(sb_host::HISTORY_PROBE).unwrap();
    stand_in.fill_from(&store, sb_history::Lacking(vec![put(&store).0])).unwrap();

    assert_eq!([store, stand_in].map(|it| Copies(vec![it]).check_in_use().is_ok()), [true, false]);
}

#[test]
fn a_folder_that_is_moved_away_during_a_write_is_not_made_again() {
    let parent = tempfile::tempdir().unwrap();
    let [folder, away] = ["mirror", "away"].map(|name| parent.path().join(name));
    let history = open(&folder);
    for round in 0..300 {
        std::thread::scope(|scope| {
            scope.spawn(|| history.visit(HistoryUse::Move).put(&u64::to_le_bytes(round)));
            std::thread::sleep(std::time::Duration::from_micros(2 * round));
            fs::rename(&folder, &away).unwrap();
        });
        assert!(!folder.exists(), "round {round}");
        fs::rename(&away, &folder).unwrap();
    }
}

#[test]
fn an_object_that_cannot_be_read_can_be_written_again() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [store, copy] = [0, 1].map(|it| open(folders[it].path()));
    let (object, _) = put(&store);
    let file = file_of(folders[1].path(), object);
    fs::create_dir(file.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&file, &file).unwrap();
    assert!(copy.lacking(&[object], Depth::Table).is_err());

    copy.fill_from(&store, copy.lacking_or_unreadable(&[object], Depth::Table).unwrap()).unwrap();

    assert_eq!(copy.lacking(&[object], Depth::Whole).unwrap().0, []);
}
