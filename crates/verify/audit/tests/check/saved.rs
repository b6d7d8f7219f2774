//! Records and chains on disk.

use std::{fs, io, path::Path};

use sb_audit::{Options, Record, SavedChains, Setting, Verdict, check};

use crate::{honest::history, story::Story};

fn save(story: &Story, directory: &Path) {
    story.setting.save(directory).unwrap();
    story.record().save(directory).unwrap();
    for (ledger, blocks) in story.chains() {
        SavedChains::in_directory(directory).save(ledger, blocks.into_iter().map(Ok)).unwrap();
    }
}

fn check_saved(directory: &Path) -> io::Result<Verdict> {
    let chains = SavedChains::in_directory(directory);
    check(&Setting::load(directory)?, &Record::load(directory)?, &chains, &Options::default())
}

#[test]
fn records_saved_by_two_drivers_merge_into_the_same_verdict() {
    let (first, second) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let ((mut story, _), mut other) = (history(), Story::new());
    let expected = story.verdict();
    (other.sent, other.calls) = (story.sent.split_off(4), story.calls.split_off(7));
    save(&story, first.path());
    save(&other, second.path());
    assert!(!check_saved(first.path()).unwrap().is_ok());

    let mut merged = Record::load(second.path()).unwrap();
    merged.save(first.path()).unwrap();
    assert_eq!(check_saved(first.path()).unwrap(), expected);

    merged.merge(story.record());
    assert_eq!(check(&story.setting, &merged, &story.chains(), &Options::default()).unwrap(), expected);
}

#[test]
fn a_damaged_record_or_another_version_is_an_error_and_no_verdict() {
    let directory = tempfile::tempdir().unwrap();
    save(&history().0, directory.path());
    let calls = fs::read_dir(directory.path().join("calls")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&calls).unwrap();
    bytes[6] ^= 1;
    fs::write(&calls, bytes).unwrap();
    assert!(check_saved(directory.path()).unwrap_err().to_string().contains("do not match its name"));

    fs::write(directory.path().join("setting.json"), r#"{"version": 1}"#).unwrap();
    assert!(check_saved(directory.path()).unwrap_err().to_string().contains("version 1"));
}

#[test]
fn a_setting_that_version_0_1_saved_is_read() {
    let (directory, story) = (tempfile::tempdir().unwrap(), history().0);
    save(&story, directory.path());
    let path = directory.path().join("setting.json");
    let mut json: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    json["allowances"] = serde_json::json!({
        "client_clocks_ms": 0, "group_clocks_ms": 0, "wrong_times": [], "unrecorded_clocks": false,
        "overrides": [["builder-0", 1]], "never_policy": false, "other_clients": false,
    });
    fs::write(path, json.to_string()).unwrap();
    assert_eq!(check_saved(directory.path()).unwrap(), story.verdict());
}
