//! Hands a driver's directory to the machine that reports, where the two share no file system.
//!
//! The server reads nothing from its caller. To each one it sends all of the record's files, each
//! as a line `FOLDER NAME LENGTH` and then its bytes, and last an empty line.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tokio::{
    fs::{self, File},
    io::{self, AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    time::timeout,
};

use super::SHARES_FOLDER;
use crate::progress::say;

const FOLDERS: [&str; 3] = ["sent", "calls", SHARES_FOLDER];
const BUFFER_BYTES: usize = 1 << 20;
const MAX_LINE_BYTES: u64 = 256;
/// A caller that takes longer than this over one file is dropped, so that the next has its turn.
const FILE_PATIENCE: Duration = Duration::from_secs(120);

/// Sends the record in `directory` to each caller in turn. It ends only if it cannot listen.
pub async fn serve(listener: TcpListener, directory: &Path) -> Result<()> {
    say(format_args!("serving the record on {} until stopped", listener.local_addr()?));
    loop {
        let (stream, caller) = listener.accept().await?;
        match send(stream, directory).await {
            Ok(()) => say(format_args!("handed the record to {caller}")),
            Err(error) => say(format_args!("could not hand the record to {caller}: {error:#}")),
        }
    }
}

async fn send(mut stream: TcpStream, directory: &Path) -> Result<()> {
    for folder in FOLDERS {
        let mut entries = fs::read_dir(directory.join(folder)).await?;
        while let Some(entry) = entries.next_entry().await? {
            let line =
                format!("{folder} {} {}\n", entry.file_name().display(), entry.metadata().await?.len());
            let file = BufReader::with_capacity(BUFFER_BYTES, File::open(entry.path()).await?);
            timeout(FILE_PATIENCE, io::copy_buf(&mut line.as_bytes().chain(file), &mut stream)).await??;
        }
    }
    Ok(stream.write_all(b"\n").await?)
}

/// Adds the record served at `address` to `directory`. If its driver is still at work, this waits.
pub(super) async fn fetch(address: &str, directory: &Path) -> Result<()> {
    let received = async { receive(TcpStream::connect(address).await?, directory).await };
    received.await.with_context(|| format!("cannot fetch the record from {address}"))
}

async fn receive(stream: TcpStream, directory: &Path) -> Result<()> {
    let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    for folder in FOLDERS {
        fs::create_dir_all(directory.join(folder)).await?;
    }
    loop {
        let mut line = String::new();
        (&mut stream).take(MAX_LINE_BYTES).read_line(&mut line).await?;
        let (path, length) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] if line == "\n" => return Ok(()),
            [folder, name, length] if FOLDERS.contains(&folder) && !name.contains('/') => {
                (directory.join(folder).join(name), length.parse()?)
            }
            _ => bail!("it ended early, or is no record"),
        };
        let mut file = File::create(path).await?;
        ensure!(io::copy_buf(&mut (&mut stream).take(length), &mut file).await? == length, "it ended early");
    }
}
