//! Where the check gets the ledgers' blocks from.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    iter,
    path::{Path, PathBuf},
};

use sb_protocol::{Block, Name, wire};
use serde::{Serialize, de::DeserializeOwned};

use crate::files::{at, damaged};

const SEALED: &str = "blocks";
const ETH: &str = "eth-blocks";

/// One ledger's blocks, lowest first.
pub type Blocks<'a> = Box<dyn Iterator<Item = io::Result<Block>> + 'a>;

/// One EVM ledger's `eth_` blocks, lowest first.
pub type EthBlocks<'a> = Box<dyn Iterator<Item = io::Result<sb_eth::Block>> + 'a>;

/// The ledgers' chains, as they are **after the last call in the record**.
pub trait Chains: Sync {
    /// The blocks of `ledger`, from height 1 or else from the lowest that is not pruned. It is
    /// called once for each ledger, and each call may come from a thread of its own.
    fn blocks(&self, ledger: Name) -> io::Result<Blocks<'_>>;

    /// The `eth_` blocks of the EVM ledger `ledger`, with their transactions in full. They go from block 0 to a cut
    /// that came after the last of its [`blocks`](Self::blocks) was settled.
    fn eth_blocks(&self, _ledger: Name) -> io::Result<EthBlocks<'_>> {
        Ok(Box::new(iter::empty()))
    }
}

impl Chains for BTreeMap<Name, Vec<Block>> {
    fn blocks(&self, ledger: Name) -> io::Result<Blocks<'_>> {
        Ok(Box::new(self.get(&ledger).into_iter().flatten().cloned().map(Ok)))
    }
}

/// Chains in memory, with the `eth_` blocks of the EVM ledgers among them.
#[derive(Debug, Clone, Default)]
pub struct BothChains {
    /// Each ledger's sealed blocks.
    pub blocks: BTreeMap<Name, Vec<Block>>,
    /// Each EVM ledger's `eth_` blocks.
    pub eth: BTreeMap<Name, Vec<sb_eth::Block>>,
}

impl Chains for BothChains {
    fn blocks(&self, ledger: Name) -> io::Result<Blocks<'_>> {
        self.blocks.blocks(ledger)
    }

    fn eth_blocks(&self, ledger: Name) -> io::Result<EthBlocks<'_>> {
        Ok(Box::new(self.eth.get(&ledger).into_iter().flatten().cloned().map(Ok)))
    }
}

/// Chains saved beside a record: a file for each ledger, with each block after its length.
#[derive(Debug, Clone)]
pub struct SavedChains {
    folder: PathBuf,
}

impl SavedChains {
    /// Those that are, or will be, saved in `directory`.
    pub fn in_directory(directory: &Path) -> Self {
        Self { folder: directory.join("chains") }
    }

    /// Whether any have been saved.
    pub fn exist(&self) -> bool {
        self.folder.is_dir()
    }

    /// Replaces the chain of `ledger`.
    pub fn save(&self, ledger: Name, blocks: impl IntoIterator<Item = io::Result<Block>>) -> io::Result<()> {
        self.write(self.path(ledger, SEALED), blocks)
    }

    /// Replaces the `eth_` blocks of `ledger`.
    pub fn save_eth(
        &self,
        ledger: Name,
        blocks: impl IntoIterator<Item = io::Result<sb_eth::Block>>,
    ) -> io::Result<()> {
        self.write(self.path(ledger, ETH), blocks)
    }

    fn write(
        &self,
        path: PathBuf,
        blocks: impl IntoIterator<Item = io::Result<impl Serialize>>,
    ) -> io::Result<()> {
        let file = fs::create_dir_all(&self.folder).and_then(|()| File::create(&path));
        let mut file = BufWriter::new(file.map_err(at(&path))?);
        for block in blocks {
            let bytes = wire::encode(&block?);
            let length = (bytes.len() as u64).to_le_bytes();
            file.write_all(&length).and_then(|()| file.write_all(&bytes)).map_err(at(&path))?;
        }
        file.flush().map_err(at(&path))
    }

    fn path(&self, ledger: Name, extension: &str) -> PathBuf {
        self.folder.join(format!("{ledger}.{extension}"))
    }
}

impl Chains for SavedChains {
    fn blocks(&self, ledger: Name) -> io::Result<Blocks<'_>> {
        read(self.path(ledger, SEALED))
    }

    fn eth_blocks(&self, ledger: Name) -> io::Result<EthBlocks<'_>> {
        read(self.path(ledger, ETH))
    }
}

fn read<T: DeserializeOwned>(path: PathBuf) -> io::Result<Box<dyn Iterator<Item = io::Result<T>>>> {
    let mut file = BufReader::new(File::open(&path).map_err(at(&path))?);
    Ok(Box::new(iter::from_fn(move || read_block(&mut file).map_err(at(&path)).transpose())))
}

fn read_block<T: DeserializeOwned>(file: &mut BufReader<File>) -> io::Result<Option<T>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; 8];
    file.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    file.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
    wire::decode(&bytes).map(Some).map_err(damaged)
}
