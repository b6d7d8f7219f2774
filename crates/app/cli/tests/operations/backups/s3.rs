//! Backups to a real S3-compatible server: SeaweedFS, on a loopback address. `scripts/test` installs it.

use std::process::Stdio;
use std::{fs, io};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use super::buyers::Buyers;
use super::{assert_refused, lose_everything, restore_and_start};
use crate::eventually;
use crate::fleet::Fleet;

const KEY_ID: &str = "test-key";
pub(super) const SECRET: &str = "test-secret";

/// Waits until no other test has a server. SeaweedFS names some sockets in `/tmp` by port alone, so two servers
/// would call each other's parts even on different addresses.
pub(super) fn take_turn() -> fs::File {
    let lock = fs::File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/seaweedfs.lock")).unwrap();
    lock.lock().unwrap();
    lock
}

pub(super) fn start_server(fleet: &Fleet) -> Child {
    let (folder, address) = (fleet.path("store"), fleet.address(50));
    fs::create_dir_all(&folder).unwrap();
    let credentials = serde_json::json!([{ "accessKey": KEY_ID, "secretKey": SECRET }]);
    let identity = serde_json::json!({ "name": "test", "credentials": credentials, "actions": ["Admin"] });
    fs::write(folder.join("s3.json"), serde_json::json!({ "identities": [identity] }).to_string()).unwrap();
    let arguments = format!(
        "-logdir=. server -dir=. -ip={address} -ip.bind={address} -master.telemetry=false -master.peers=none \
         -master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0 -filer -filer.localSocket=filer.sock \
         -s3 -s3.config=s3.json -s3.localSocket=s3.sock"
    );
    let mut command = Command::new(std::env::var_os("WEED").unwrap_or("weed".into()));
    command
        .args(arguments.split_whitespace())
        .current_dir(folder)
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    command.kill_on_drop(true).spawn().expect("this test needs SeaweedFS: set WEED to the path of `weed`")
}

/// To the server, a bucket is a folder.
pub(super) async fn make_bucket(fleet: &Fleet) -> io::Result<bool> {
    let (mut filer, mut answer) = (TcpStream::connect((fleet.address(50), 8888)).await?, String::new());
    filer.write_all(b"POST /buckets/safe/ HTTP/1.0\r\nContent-Length: 0\r\n\r\n").await?;
    filer.read_to_string(&mut answer).await?;
    Ok(answer.contains("201 Created"))
}

pub(super) fn give_credentials(fleet: &mut Fleet, secret: &'static str) {
    let endpoint = &*format!("http://{}:8333", fleet.address(50)).leak();
    // Whatever the machine's own settings are, nothing is asked of any server but this one.
    let endpoints =
        ["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_METADATA_ENDPOINT"].map(|name| (name, endpoint));
    fleet.environment = [
        &endpoints[..],
        &[("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", secret), ("NO_PROXY", "*,127.0.0.0/8")],
    ]
    .concat()
    .leak();
}

#[tokio::test]
async fn a_network_comes_back_from_an_s3_store() {
    let _turn = take_turn();
    let mut fleet = Fleet::found(3).await;
    give_credentials(&mut fleet, SECRET);
    assert_refused(fleet.run("backup s3://safe/net").await, "cannot list s3://safe/net");
    let _server = start_server(&fleet);
    eventually("the bucket is made", async || make_bucket(&fleet).await.ok().filter(|&is_made| is_made))
        .await;
    eventually("the server takes a backup", async || {
        fleet.run("backup s3://safe/net").await.inspect_err(|it| eprintln!("{it}")).ok()
    })
    .await;
    for (secret, reason) in [("", "set AWS_ACCESS_KEY_ID and"), ("wrong", "SignatureDoesNotMatch")] {
        give_credentials(&mut fleet, secret);
        assert_refused(fleet.run("backup s3://safe/net").await, reason);
    }
    give_credentials(&mut fleet, SECRET);
    let buyers = Buyers::start(&fleet).await;
    for _ in 0..4 {
        fleet.run("backup s3://safe/net").await.unwrap();
        buyers.buy().await;
    }
    lose_everything(&mut fleet, 0..3).await;
    buyers.stop();

    assert_refused(fleet.run("restore s3://safe/other --out restored").await, "no complete backup");
    assert_refused(
        fleet.run("restore s3://safe/net --number 2 --out restored").await,
        "only the backups 3, 4, 5",
    );
    let cut = restore_and_start(&mut fleet, "s3://safe/net").await;

    assert!(buyers.check(&fleet, cut).await > 0);
}
