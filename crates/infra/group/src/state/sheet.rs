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
use sb_protocol::{CheckedBundle, packed};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Works out a role's [`Sheet::rows`], on a worker.
pub type RowMaker = Arc<dyn Fn(&Sheet) + Send + Sync>;

/// Some checked bundles, each of which is a *row*. It is encoded as its [packed](Self::packed) bytes.
#[derive(Default)]
pub struct Sheet {
    /// It has these from the start, or else `packed`.
    bundles: OnceLock<Vec<Arc<CheckedBundle>>>,
    packed: OnceLock<Bytes>,
    rows: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl Sheet {
    /// One of these bundles.
    pub fn of(bundles: Vec<Arc<CheckedBundle>>) -> Arc<Self> {
        Arc::new(Self { bundles: bundles.into(), ..Self::default() })
    }

    /// Its rows' bundles.
    pub fn bundles(&self) -> &[Arc<CheckedBundle>] {
        self.bundles.get_or_init(|| unpack(self.packed()).expect("a sheet that a leader packed"))
    }

    /// What a log holds: the length of the [`packed`] rows, and then those in LZ4's block format, which shortens their data.
    pub fn packed(&self) -> &Bytes {
        self.packed.get_or_init(|| {
            let rows = packed::pack(self.bundles().iter().map(Arc::as_ref));
            lz4_flex::block::compress_prepend_size(&rows).into()
        })
    }

    /// What a role works out of the bundles before it needs that. It must follow from them alone, whoever calls `make`.
    /// A role has one such type.
    pub fn rows<T: Any + Send + Sync>(&self, make: impl FnOnce() -> T) -> &T {
        self.rows.get_or_init(|| Box::new(make())).downcast_ref().expect("a role has one type of rows")
    }

    /// The same, if they have been worked out.
    pub fn ready_rows<T: Any>(&self) -> Option<&T> {
        Some(self.rows.get()?.downcast_ref().expect("a role has one type of rows"))
    }

    /// Finds each bundle's sheet and row, if it has one. It must be asked for all the rows of `sheets`, in their order.
    pub(crate) fn finder<'a>(
        sheets: &'a [Arc<Self>],
    ) -> impl FnMut(&Arc<CheckedBundle>) -> Option<(&'a Self, usize)> {
        let rows = sheets.iter().flat_map(|sheet| (0..sheet.bundles().len()).map(move |row| (&**sheet, row)));
        let mut rows = rows.peekable();
        move |bundle| rows.next_if(|&(sheet, row)| Arc::ptr_eq(&sheet.bundles()[row], bundle))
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

fn unpack(packed: &[u8]) -> Option<Vec<Arc<CheckedBundle>>> {
    let bytes = lz4_flex::block::decompress_size_prepended(packed).ok()?;
    packed::unpack(&bytes).map(|bundle| bundle.ok().map(Arc::new)).collect()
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
