//! How a [`Step`] is encoded.
//!
//! In JSON it is an object, with `data` only if it has some. In binary, a step without data is its ten other fields,
//! as in format 8. A step with data begins with an empty name and the data, and then has those ten. No ledger's name
//! is empty, so the first field tells the two apart.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeTuple};

use crate::{Data, Name, Step};

const PLAIN_FIELDS: usize = 10;
const FIELDS_WITH_DATA: usize = PLAIN_FIELDS + 2;

impl Serialize for Step {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { ledger, action, from, to, asset, amount, price, seat, payment, accepts, data } = self;
        // A step that names no ledger has yet to be refused, and must come back as it was.
        let is_plain = data.is_empty() && !ledger.is_empty();
        let mut fields =
            serializer.serialize_tuple(if is_plain { PLAIN_FIELDS } else { FIELDS_WITH_DATA })?;
        if !is_plain {
            fields.serialize_element(&Name::default())?;
            fields.serialize_element(data)?;
        }
        fields.serialize_element(ledger)?;
        fields.serialize_element(action)?;
        fields.serialize_element(from)?;
        fields.serialize_element(to)?;
        fields.serialize_element(asset)?;
        fields.serialize_element(amount)?;
        fields.serialize_element(price)?;
        fields.serialize_element(seat)?;
        fields.serialize_element(payment)?;
        fields.serialize_element(accepts)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Step {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(FIELDS_WITH_DATA, Binary)
        }
    }
}

struct Binary;

impl<'de> de::Visitor<'de> for Binary {
    type Value = Step;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a step")
    }

    #[inline]
    fn visit_seq<A: de::SeqAccess<'de>>(self, mut fields: A) -> Result<Step, A::Error> {
        let fields = &mut fields;
        let first: Name = next(fields)?;
        let (data, ledger) =
            if first.is_empty() { (next(fields)?, next(fields)?) } else { (Data::default(), first) };
        Ok(Step {
            ledger,
            action: next(fields)?,
            from: next(fields)?,
            to: next(fields)?,
            asset: next(fields)?,
            amount: next(fields)?,
            price: next(fields)?,
            seat: next(fields)?,
            payment: next(fields)?,
            accepts: next(fields)?,
            data,
        })
    }
}

#[inline]
fn next<'de, A: de::SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("a step is cut short"))
}
