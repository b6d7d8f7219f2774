//! The documents that are made from the code.

use std::{env, fs, path::Path};

use sb_client::api;

fn assert_is_current(name: &str, wanted: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../docs").join(name);
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(&path, wanted).unwrap();
    }
    assert!(
        fs::read_to_string(path).unwrap() == wanted,
        "docs/{name} is stale: run UPDATE_DOCS=1 cargo test -p sb-client --test reference && npm run generate -w sdk"
    );
}

#[test]
fn the_reference_is_up_to_date() {
    assert_is_current("reference/api.md", &api::reference());
    assert_is_current("openrpc.json", &format!("{:#}\n", api::openrpc()));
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
