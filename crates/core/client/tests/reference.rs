//! The documents that are made from the code.

use std::{env, fs, path::Path};

use sb_client::api;

#[test]
fn the_reference_is_up_to_date() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../docs/api.md");
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(&path, api::reference()).unwrap();
    }
    let is_current = fs::read_to_string(path).unwrap() == api::reference();
    assert!(is_current, "docs/api.md is stale: run UPDATE_DOCS=1 cargo test -p sb-client --test reference");
}

#[test]
fn every_reference_in_the_openrpc_document_resolves() {
    let document = api::openrpc();
    let text = document.to_string();
    let targets: Vec<_> =
        text.split(r##""$ref":"#"##).skip(1).filter_map(|rest| rest.split('"').next()).collect();
    assert!(targets.len() > 50);
    for target in targets {
        assert!(document.pointer(target).is_some(), "{target} is not defined");
    }
}
