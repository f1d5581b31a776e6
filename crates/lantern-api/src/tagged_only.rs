//! A serde adapter for a field that the stored positional encoding of its type does not have.
//!
//! A field with `#[serde(default, with = "lantern_api::tagged_only")]` appears under its name in
//! the tagged encoding and in JSON. In the positional encoding it takes no bytes, and decodes as
//! its default value. The adapter recognizes that encoding by serde's `is_human_readable` flag,
//! which is false only there. The crate `lantern-encoding` has the rules for adding fields.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => value.serialize(serializer),
        false => serializer.serialize_unit(),
    }
}

pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    match deserializer.is_human_readable() {
        true => T::deserialize(deserializer),
        false => Ok(T::default()),
    }
}
