//! `superbuilder key`

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use sb_protocol::Wallet;
use serde_json::json;

use crate::gateways::Format;

#[derive(clap::Subcommand)]
pub(crate) enum Arguments {
    /// Make a key, write it to a file that only you can read, and print its address.
    New {
        /// The file, which must not exist yet.
        file: PathBuf,
        #[command(flatten)]
        format: Format,
    },
}

pub(crate) fn run(Arguments::New { file, format }: Arguments) -> Result<ExitCode> {
    let wallet = std::iter::repeat_with(rand::random).find_map(Wallet::from_secret).expect("endless draws");
    let created = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&file);
    let mut created = created.with_context(|| format!("cannot create {}", file.display()))?;
    writeln!(created, "{}", const_hex::encode_prefixed(wallet.secret()))?;
    created.sync_all()?;
    let folder = std::path::absolute(&file)?.with_file_name("");
    File::open(&folder)
        .and_then(|it| it.sync_all())
        .with_context(|| format!("cannot sync {}", folder.display()))?;
    let address = wallet.address();
    format
        .print(&json!({ "address": address, "file": file }), address.to_string())
        .with_context(|| format!("the key of {address} is in {}", file.display()))?;
    Ok(ExitCode::SUCCESS)
}

/// The key in the file `source` or, if there is none and that begins with `0x`, the key itself. No error quotes a key.
pub(crate) fn read(source: &str) -> Result<Wallet> {
    let text = match source.starts_with("0x") && !fs::exists(source).unwrap_or(false) {
        true => source.to_owned(),
        false => {
            let file = fs::read(source).context("cannot read the file of --key")?;
            sb_protocol::text::decode(&file).context("in the file of --key")?.into_owned()
        }
    };
    let secret = const_hex::decode_to_array(text.trim()).ok();
    secret.and_then(Wallet::from_secret).context("--key is not a secp256k1 key of 32 bytes in hexadecimal")
}
