//! The keys that order long strings with a common prefix, whose digests do not.
//!
//! A *group* is the long strings at one path that share their first [`STRING_PREFIX_BYTES`]. It is
//! named by the start of their dictionary keys, which ends with [`HASH_MARKER`].
//!
//! ```text
//! suffix_key = sha256(group):12 suffix        the rest of the string, cut at MAX_SUFFIX_BYTES
//! ```

use sha2::{Digest, Sha256};

use super::KeyRange;
use super::value::{END, HASH_MARKER, STRING_PREFIX_BYTES, tag};

pub const GROUP_DIGEST_BYTES: usize = 12;
/// A key has at most 255 bytes. A suffix of this length may have been cut.
pub const MAX_SUFFIX_BYTES: usize = u8::MAX as usize - GROUP_DIGEST_BYTES;
/// The tag and the prefix of a string.
const ORDER_PREFIX_BYTES: usize = 1 + STRING_PREFIX_BYTES;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StringGroup(Vec<u8>);

impl StringGroup {
    /// Returns the group of the dictionary keys that start with `key`, if they are all in one.
    pub fn from_key(key: &[u8]) -> Option<Self> {
        let path_length = key.iter().position(|byte| *byte == END)?;
        let group = key.get(..path_length + ORDER_PREFIX_BYTES + 2)?;
        let is_group = group[path_length + 1] == tag::STRING
            && group.last() == Some(&HASH_MARKER)
            && str::from_utf8(&group[..path_length]).is_ok();
        is_group.then(|| Self(group.to_vec()))
    }

    /// Returns the group of `text` at `encoded_path`, if it is a long string.
    pub fn from_string(encoded_path: &[u8], text: &str) -> Option<Self> {
        let prefix = text.as_bytes().get(..STRING_PREFIX_BYTES)?;
        (text.len() > prefix.len())
            .then(|| Self([encoded_path, &[tag::STRING], prefix, &[HASH_MARKER]].concat()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn get_encoded_path(&self) -> &[u8] {
        &self.0[..self.0.len() - ORDER_PREFIX_BYTES - 1]
    }

    pub fn get_path(&self) -> &str {
        let path = self.get_encoded_path();
        str::from_utf8(&path[..path.len() - 1]).expect("a path is UTF-8")
    }

    /// Returns what the exact encodings of the group's strings start with.
    pub fn get_order_prefix(&self) -> &[u8] {
        &self.0[self.get_encoded_path().len()..self.0.len() - 1]
    }

    /// Returns the range of the group's indexed values.
    pub fn get_value_range(&self) -> KeyRange {
        KeyRange::cover_long_strings(self.get_order_prefix())
    }

    pub fn compute_digest(&self) -> [u8; GROUP_DIGEST_BYTES] {
        *Sha256::digest(&self.0).first_chunk().expect("a SHA-256 has 32 bytes")
    }

    /// Returns the key of the group's string that continues its prefix with `suffix`.
    pub fn encode_suffix_key(&self, suffix: &[u8]) -> Vec<u8> {
        [&self.compute_digest(), &suffix[..suffix.len().min(MAX_SUFFIX_BYTES)]].concat()
    }
}

impl KeyRange {
    /// The indexed values of the long strings with `order_prefix`.
    pub fn cover_long_strings(order_prefix: &[u8]) -> Self {
        Self {
            start: [order_prefix, &[HASH_MARKER]].concat(),
            end: [order_prefix, &[END]].concat(),
        }
    }
}
