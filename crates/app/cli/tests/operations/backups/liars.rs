//! One archive that is down or lies does not spoil a backup.

use bytes::Bytes;
use sb_archive::export::{ExportAnswer, ExportRequest};
use sb_archive::restore::Source;
use sb_backup::{BackupOptions, Credentials, LiveArchive, Location};
use sb_node::OperatorFolder;
use sb_replica::Payload;
use sb_store::Manifest;

use super::buyers::Buyers;
use super::{files_in, lose_everything, restore_and_start};
use crate::fleet::Fleet;

/// A liar writes this into whatever it forges.
const FORGERY: &[u8] = b"a forgery by one archive";

type Lie = fn(&mut ExportAnswer);

struct Liar {
    archive: LiveArchive,
    lie: Option<Lie>,
}

impl Source for Liar {
    fn name(&self) -> String {
        self.archive.name()
    }

    fn ask(&self, request: ExportRequest) -> ExportAnswer {
        let mut answer = self.archive.ask(request);
        self.lie.inspect(|lie| lie(&mut answer));
        answer
    }
}

/// Overwrites the start of the first frame, and mends its CRC-32, which is linear.
fn forge_frame(frames: &mut Bytes) {
    const PAYLOAD_BYTES: usize = 4092;
    let mut forged = frames.to_vec();
    forged[..FORGERY.len()].copy_from_slice(FORGERY);
    let change = crc32fast::hash(&frames[..PAYLOAD_BYTES]) ^ crc32fast::hash(&forged[..PAYLOAD_BYTES]);
    forged[PAYLOAD_BYTES..].iter_mut().zip(change.to_le_bytes()).for_each(|(byte, change)| *byte ^= change);
    *frames = forged.into();
}

const LIES: [Lie; 5] = [
    |answer| {
        if let ExportAnswer::Frames(frames) = answer {
            forge_frame(frames)
        }
    },
    |answer| {
        if let ExportAnswer::Manifest(bytes) = answer {
            let mut manifest = Manifest::decode(bytes).unwrap();
            manifest.head = [&manifest.head, FORGERY].concat().into();
            *bytes = manifest.encode().into();
        }
    },
    |answer| {
        if let ExportAnswer::Entries(run) = answer {
            run.entries.iter_mut().for_each(|entry| entry.payload = Payload::Command(FORGERY.into()));
        }
    },
    |answer| {
        if let ExportAnswer::Catalogue(groups) = answer {
            groups.values_mut().for_each(|listing| listing.checkpoints.extend([u64::MAX - 1, u64::MAX]));
            groups
                .values_mut()
                .take(1)
                .flat_map(|it| &mut it.holding.end)
                .for_each(|it| it.end.generation += 1);
        }
    },
    |answer| {
        if !matches!(answer, ExportAnswer::Catalogue(_)) {
            *answer = ExportAnswer::Lacks("it will not say".into());
        }
    },
];

#[tokio::test]
async fn no_lie_of_one_archive_gets_into_a_backup_or_holds_it_back() {
    let mut fleet = Fleet::found(3).await;
    let buyers = Buyers::start(&fleet).await;
    for (number, lie) in LIES.into_iter().enumerate() {
        for liar in 0..3 {
            let name = format!("safe-{number}-{liar}");
            let (operator, safe) =
                (OperatorFolder::open(&fleet.path("operator")).unwrap(), Location::Folder(fleet.path(&name)));
            let begun_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
            let taking = tokio::task::spawn_blocking(move || {
                let options = BackupOptions { keep: 2, verify: false, credentials: Credentials::Environment };
                let admin = operator.admin()?;
                sb_backup::take_from(&operator, &safe, options, |id, runtime| Liar {
                    archive: LiveArchive::new(id, &admin, runtime),
                    lie: (id.number == liar).then_some(lie),
                })
            });
            assert!(taking.await.unwrap().unwrap().summary.time_ms + 2000 > begun_ms, "{name} is stale");

            fleet.run(&format!("restore {name} --out from-{name} --accept-data-loss")).await.unwrap();
            for (file, bytes) in files_in(&fleet.path(&format!("from-{name}/hosts/h0"))) {
                assert!(!bytes.windows(FORGERY.len()).any(|it| it == FORGERY), "{}", file.display());
            }
            std::fs::remove_dir_all(fleet.path(&format!("from-{name}"))).unwrap();
        }
    }
    fleet.destroy(0).await;
    buyers.buy().await;
    assert!(fleet.run("backup safe-0-1").await.unwrap().contains("did not answer"));
    fleet.destroy(1).await;
    assert!(fleet.run("backup safe-0-1").await.unwrap().contains("no second archive confirms"));
    lose_everything(&mut fleet, [2]).await;
    buyers.stop();

    // Its first backup has been restored above, as in a rehearsal.
    let cut = restore_and_start(&mut fleet, "safe-0-1 --number 3").await;

    buyers.check(&fleet, cut).await;
}
