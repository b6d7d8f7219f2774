//! Sheets: checked bundles, and the bytes in which a log holds them.
//!
//! The worker that checks a job's signatures also encodes and compresses those that pass, so the node's own thread only
//! copies bytes into its entry. A follower has a worker decode them while that entry waits for its commit.
//! Each form of a sheet is made once, by the first thread that asks for it, so nothing depends on a worker's speed.
//! Journal: journal/sheets.md.

use std::{
    any::Any,
    fmt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use sb_protocol::{CheckedBundle, wire};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Enough for a single of one step.
const USUAL_ROW_BYTES: usize = 200;

/// Works out a role's [`Sheet::rows`], on a worker.
pub type RowMaker = Arc<dyn Fn(&Sheet) + Send + Sync>;

/// Some checked bundles, each of which is a *row*. It is encoded as its [packed](Self::packed) bytes.
#[derive(Default)]
pub struct Sheet {
    /// It has these two from the start, or else `packed`.
    bundles: OnceLock<Vec<Arc<CheckedBundle>>>,
    plain: OnceLock<Plain>,
    packed: OnceLock<Bytes>,
    rows: OnceLock<Box<dyn Any + Send + Sync>>,
}

/// The rows' encodings, one after the other.
struct Plain {
    bytes: Vec<u8>,
    /// Where each ends.
    ends: Vec<usize>,
}

impl Sheet {
    /// One of these bundles.
    pub fn of(bundles: Vec<Arc<CheckedBundle>>) -> Arc<Self> {
        Arc::new(Self { bundles: bundles.into(), ..Self::default() })
    }

    /// Its rows' bundles.
    pub fn bundles(&self) -> &[Arc<CheckedBundle>] {
        self.bundles.get_or_init(|| {
            let (bundles, plain) = unpack(self.packed()).expect("a sheet that a leader packed");
            self.plain.get_or_init(|| plain);
            bundles
        })
    }

    /// The [`wire`] encoding of the bundle in this `row`.
    pub fn bytes_of(&self, row: usize) -> &[u8] {
        let Plain { bytes, ends } = self.plain();
        &bytes[row.checked_sub(1).map_or(0, |before| ends[before])..ends[row]]
    }

    /// What a log holds: the length of all rows' encodings, and then those in LZ4's block format.
    pub fn packed(&self) -> &Bytes {
        self.packed.get_or_init(|| lz4_flex::block::compress_prepend_size(&self.plain().bytes).into())
    }

    /// What a role works out of the bundles before it needs that. It must follow from them alone, whoever calls `make`.
    /// A role has one such type.
    pub fn rows<T: Any + Send + Sync>(&self, make: impl FnOnce() -> T) -> &T {
        self.rows.get_or_init(|| Box::new(make())).downcast_ref().expect("a role has one type of rows")
    }

    fn plain(&self) -> &Plain {
        let bundles = self.bundles();
        self.plain.get_or_init(|| {
            let mut bytes = Vec::with_capacity(bundles.len() * USUAL_ROW_BYTES);
            let add = |bundle| {
                wire::encode_onto(&mut bytes, bundle);
                bytes.len()
            };
            Plain { ends: bundles.iter().map(add).collect(), bytes }
        })
    }

    /// Sheets whose rows are just these `bundles`, in this order.
    ///
    /// Those that workers have `made` must be in the same order. Each is used if all its rows come together, and the
    /// other bundles get new ones. So nothing is logged that was turned down after its check.
    pub fn covering(mut bundles: &[Arc<CheckedBundle>], made: &[Arc<Self>]) -> Vec<Arc<Self>> {
        let mut sheets = Vec::with_capacity(made.len());
        let mut add_loose = |loose: &[_], then: Option<&Arc<Self>>| {
            sheets.extend((!loose.is_empty()).then(|| Self::of(loose.to_vec())));
            sheets.extend(then.cloned());
        };
        for sheet in made {
            let rows = sheet.bundles();
            let start = rows.first().and_then(|first| bundles.iter().position(|it| Arc::ptr_eq(it, first)));
            let Some((loose, rest)) = start.map(|start| bundles.split_at(start)) else { continue };
            if rest.len() >= rows.len() && rows.iter().zip(rest).all(|(row, it)| Arc::ptr_eq(row, it)) {
                add_loose(loose, Some(sheet));
                bundles = &rest[rows.len()..];
            }
        }
        add_loose(bundles, None);
        sheets
    }
}

fn unpack(packed: &[u8]) -> Option<(Vec<Arc<CheckedBundle>>, Plain)> {
    let bytes = lz4_flex::block::decompress_size_prepended(packed).ok()?;
    let usual_rows = bytes.len() / USUAL_ROW_BYTES + 1;
    let (mut bundles, mut ends) = (Vec::with_capacity(usual_rows), Vec::with_capacity(usual_rows));
    let mut rest = &bytes[..];
    while !rest.is_empty() {
        bundles.push(wire::take(&mut rest).ok()?);
        ends.push(bytes.len() - rest.len());
    }
    Some((bundles, Plain { bytes, ends }))
}

impl fmt::Debug for Sheet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.bundles().iter().map(|it| it.id)).finish()
    }
}

impl Serialize for Sheet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.packed().serialize(serializer)
    }
}

/// It is unpacked only when its bundles are asked for, so the bytes must be a leader's own.
impl<'de> Deserialize<'de> for Sheet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(|packed| Self { packed: packed.into(), ..Self::default() })
    }
}

#[cfg(test)]
#[path = "sheet_tests.rs"]
mod tests;
