//! JSON Schemas, for the API's reference, of the types that are written as text.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use crate::{Address, BundleId, Data, GroupSignature, Hash, Hint, Name, PublicKey, Salt, Signature};

macro_rules! text_schemas {
    ($($type:ident: $pattern:expr, $description:literal;)*) => {$(
        impl JsonSchema for $type {
            fn schema_name() -> Cow<'static, str> {
                stringify!($type).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!({ "description": $description, "type": "string", "pattern": $pattern })
            }
        }
    )*};
}

fn hexadecimal<T>() -> String {
    format!("^0x[0-9a-fA-F]{{{}}}$", 2 * size_of::<T>())
}

text_schemas! {
    Name: format!("^[a-z0-9._-]{{0,{}}}$", Name::MAX_BYTES), "The name of a network, group, action or asset.";
    Address: hexadecimal::<Self>(), "An Ethereum address. One in mixed case must match its EIP-55 checksum.";
    Signature: hexadecimal::<Self>(), "An EIP-712 signature: `r`, `s` and `v`.";
    Hint: hexadecimal::<Self>(), "The `x` and `y` of a signer's key, and the `y` of the point whose `x` is the signature's `r`.";
    Data: "^0x([0-9a-fA-F]{2})*$", "Any number of bytes.";
    Salt: hexadecimal::<Self>(), "Random bytes that tell two otherwise equal bundles apart.";
    BundleId: hexadecimal::<Self>(), "A bundle's id, which depends on its body alone.";
    Hash: hexadecimal::<Self>(), "A BLAKE3 hash.";
    PublicKey: hexadecimal::<Self>(), "A group's Ed25519 key.";
    GroupSignature: hexadecimal::<Self>(), "A group's Ed25519 signature.";
}
