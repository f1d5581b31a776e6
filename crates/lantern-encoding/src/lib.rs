//! The encodings of metadata and of peer messages.
//!
//! Manifests, checkpoint states, schemas, the member list, the plan and peer messages are ordinary
//! serde types.
//!
//! - The **tagged** encoding is MessagePack with the names of all fields and variants. A decoder
//!   skips the fields that it does not know.
//! - The **positional** encoding is postcard, which stores only the values, in the order of their
//!   declaration. Write versions 1 to 4 stored all metadata in it. The values of a history and the
//!   manifests of a backup still have it.
//!
//! # Adding a field
//!
//! Declare it anywhere in its struct, with `#[serde(default)]`. That is all for a peer message and
//! for a schema, whose rules are in `lantern-run/src/schema/encoding.rs`.
//!
//! A type that has ever been stored in the positional encoding needs
//! `#[serde(default, with = "lantern_api::tagged_only")]`, so that those bytes keep their meaning.
//! Such a field has its default value wherever that encoding is used.
//!
//! A node that rewrites an object **drops the fields that it does not know**. It cannot keep such a
//! field consistent with its own changes, and an absent value is safer than an outdated one. So a
//! new field needs no new write version if its default value is always correct, as for a hint or a
//! value that can be computed again. A field that must not be lost or ignored, and a new variant in
//! a stored object, need a higher format version of that object, which earlier releases refuse.
//!
//! A peer that does not know a new message or variant replies
//! `unsupported` without any effect. So a condition that the receiver must not ignore needs a new
//! message or a new write version.
//!
//! The names are part of the format: a renamed field or variant keeps its old name with
//! `#[serde(rename)]`. Avoid `Option<Option<T>>` and `Option<()>`, since MessagePack has one `nil`.
//! [`samples`] checks the names and the positional bytes.

pub mod samples;

use std::io;

use serde::{Serialize, de::DeserializeOwned};

/// A value up to this size is serialized in one pass.
const INITIAL_CAPACITY_BYTES: usize = 1024;

/// Limits the recursion of the decoder while it skips an unknown field.
const MAX_NESTING_DEPTH: usize = 64;

/// How the fields of a value are identified in its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Positional,
    Tagged,
}

/// The reason why bytes are not an encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct MalformedValue(pub String);

impl From<postcard::Error> for MalformedValue {
    fn from(error: postcard::Error) -> Self {
        Self(error.to_string())
    }
}

impl Encoding {
    /// Returns `prefix`, the encoding of `value` and `suffix` in one buffer. The buffer never grows,
    /// so large byte strings in `value` are copied only once.
    pub fn encode_value(self, prefix: &[u8], value: &impl Serialize, suffix: &[u8]) -> Vec<u8> {
        fill_buffer(prefix, suffix, &|buffer| match self {
            Self::Positional => postcard::to_io(value, buffer).is_ok(),
            Self::Tagged => {
                let serializer = rmp_serde::Serializer::new(buffer);
                value.serialize(&mut serializer.with_struct_map().with_human_readable()).is_ok()
            }
        })
    }

    /// Decodes the value at the start of `bytes`.
    pub fn decode_value<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, MalformedValue> {
        match self {
            Self::Positional => Ok(postcard::from_bytes(bytes)?),
            Self::Tagged => {
                let mut deserializer =
                    rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable();
                deserializer.set_max_depth(MAX_NESTING_DEPTH);
                T::deserialize(&mut deserializer).map_err(|error| MalformedValue(error.to_string()))
            }
        }
    }
}

/// Calls `write_value`, and calls it again with the exact capacity if the buffer was too small.
fn fill_buffer(
    prefix: &[u8],
    suffix: &[u8],
    write_value: &dyn Fn(&mut FixedBuffer) -> bool,
) -> Vec<u8> {
    let mut capacity = INITIAL_CAPACITY_BYTES;
    loop {
        let mut bytes = Vec::with_capacity(prefix.len() + capacity + suffix.len());
        bytes.extend_from_slice(prefix);
        let mut buffer = FixedBuffer { bytes, capacity, written_bytes: 0 };
        assert!(write_value(&mut buffer), "metadata types must serialize without errors");
        if buffer.written_bytes <= capacity {
            buffer.bytes.extend_from_slice(suffix);
            return buffer.bytes;
        }
        capacity = buffer.written_bytes;
    }
}

/// A writer that stores up to `capacity` bytes, and only counts the bytes after those.
struct FixedBuffer {
    bytes: Vec<u8>,
    capacity: usize,
    written_bytes: usize,
}

impl io::Write for FixedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.written_bytes += bytes.len();
        if self.written_bytes <= self.capacity {
            self.bytes.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct OldMember {
        id: u64,
        address: String,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct NewMember {
        id: u64,
        #[serde(default, with = "lantern_api::tagged_only")]
        labels: Vec<(String, u128)>,
        address: String,
    }

    fn create_members(labels: Vec<(String, u128)>) -> (Vec<OldMember>, Vec<NewMember>) {
        (
            vec![OldMember { id: 7, address: "a".into() }],
            vec![NewMember { id: 7, labels, address: "a".into() }],
        )
    }

    fn convert_value<T: DeserializeOwned>(encoding: Encoding, value: &impl Serialize) -> T {
        encoding.decode_value(&encoding.encode_value(&[], value, &[])).unwrap()
    }

    #[test]
    fn tagged_decoder_skips_an_unknown_field_and_defaults_an_absent_one() {
        let (old, new) = create_members(vec![("zone".into(), u128::MAX)]);
        assert_eq!(convert_value::<Vec<NewMember>>(Encoding::Tagged, &new), new);
        assert_eq!(convert_value::<Vec<OldMember>>(Encoding::Tagged, &new), old);
        let expected = create_members(Vec::new()).1;
        assert_eq!(convert_value::<Vec<NewMember>>(Encoding::Tagged, &old), expected);
    }

    #[test]
    fn tagged_only_field_leaves_the_positional_bytes_unchanged() {
        let (old, new) = create_members(vec![("zone".into(), 1)]);
        let bytes = Encoding::Positional.encode_value(&[], &new, &[]);
        assert_eq!(bytes, postcard::to_stdvec(&old).unwrap());
        assert_eq!(Encoding::Positional.decode_value(&bytes), Ok(create_members(Vec::new()).1));
    }

    #[test]
    fn deeply_nested_unknown_field_is_an_error() {
        // This is a map whose field "x" has 100,000 nested arrays.
        let bytes = [&b"\x81\xa1x"[..], &[0x91; 100_000]].concat();
        let error = Encoding::Tagged.decode_value::<OldMember>(&bytes).unwrap_err();
        assert!(error.0.contains("depth"), "{error}");
    }

    proptest! {
        #[test]
        fn value_of_any_size_round_trips_between_its_prefix_and_suffix(length in 0..3000usize) {
            let member = OldMember { id: 1, address: "a".repeat(length) };
            for encoding in [Encoding::Positional, Encoding::Tagged] {
                let bytes = encoding.encode_value(b"prefix", &member, b"suffix");
                let value = bytes.strip_prefix(b"prefix").unwrap().strip_suffix(b"suffix").unwrap();
                prop_assert_eq!(&encoding.decode_value::<OldMember>(value).unwrap(), &member);
                prop_assert_eq!(bytes.capacity(), 12 + value.len().max(INITIAL_CAPACITY_BYTES));
            }
        }
    }
}
