//! The journal of an id index.
//!
//! In its plain form, each record is an id and its mark. In its short form a record begins with a byte that says how its
//! expiry differs from the last record's, and then has only the id's hash. If more differs, that byte is [`WHOLE`].

use serde::{Deserialize, Serialize};

use crate::id_index::{HASH_AT, expiry_s};
use crate::value::take_array;
use crate::{Id, PackedStatus, Store, StreamId, run};

pub(crate) type Record = (Id, PackedStatus);

const WHOLE: i8 = i8::MIN;
const HASH_BYTES: usize = size_of::<Id>() - HASH_AT;

pub(crate) struct Journal {
    pub(crate) stream: StreamId,
    pub(crate) short_from: Option<ShortFrom>,
    /// The last record in the short form. Clear it wherever the stream may come to start, so that the next is whole.
    pub(crate) last: Option<Record>,
}

/// Where the journal and the runs ended when their short forms began.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ShortFrom {
    pub(crate) journal_offset: u64,
    pub(crate) runs_offset: u64,
}

impl Journal {
    pub(crate) fn form_of_runs(&self) -> run::Form {
        if self.short_from.is_some() { run::Form::Short } else { run::Form::Plain }
    }

    /// Of those that it appends now.
    pub(crate) fn least_record_bytes(&self) -> u64 {
        (if self.short_from.is_some() { 1 + HASH_BYTES } else { size_of::<Record>() }) as u64
    }

    pub(crate) fn append(&mut self, store: &mut Store, record @ (id, mark): Record) {
        let step_s =
            self.short_from.map(|_| self.last.replace(record).map_or(WHOLE, |last| step_s(last, record)));
        store.stream(self.stream).append_with(|buffer| {
            buffer.extend(step_s.map(i8::cast_unsigned));
            if step_s.is_some_and(|step_s| step_s != WHOLE) {
                buffer.extend_from_slice(&id[HASH_AT..]);
            } else {
                buffer.extend_from_slice(&id);
                buffer.extend_from_slice(&mark);
            }
        });
    }

    /// Takes the record at `offset` off the front of `bytes`, if all of it is there.
    pub(crate) fn take(&mut self, offset: u64, bytes: &mut &[u8]) -> Option<Record> {
        let whole = |bytes: &mut &[u8]| Some((take_array(bytes)?, take_array(bytes)?));
        if self.short_from.is_none_or(|short_from| offset < short_from.journal_offset) {
            return whole(bytes);
        }
        let record = match bytes.split_off_first()?.cast_signed() {
            WHOLE => whole(bytes)?,
            step_s => {
                let (mut id, mark) = self.last?;
                let expiry_s = expiry_s(&id).wrapping_add_signed(step_s.into());
                id[..size_of::<u32>()].copy_from_slice(&expiry_s.to_be_bytes());
                id[HASH_AT..].copy_from_slice(&take_array::<HASH_BYTES>(bytes)?);
                (id, mark)
            }
        };
        Some(*self.last.insert(record))
    }
}

fn step_s((last_id, last_mark): Record, (id, mark): Record) -> i8 {
    let shared = size_of::<u32>()..HASH_AT;
    let step_s = expiry_s(&id).wrapping_sub(expiry_s(&last_id)).cast_signed().try_into();
    step_s.ok().filter(|_| mark == last_mark && id[shared.clone()] == last_id[shared]).unwrap_or(WHOLE)
}
