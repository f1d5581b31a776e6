//! The attribute index: a sorted dictionary from `(path, value)` to row ordinals.
//!
//! Every scalar of a row becomes one **key**: its dotted path, a separator and an order-preserving
//! encoding of the value. Every filter operator is then a set of key ranges, so one [`Condition`]
//! is answered the same way by the [`RowKeys`] of a memtable row and by the dictionary of a run.
//! Ordered scans and groups walk the keys of one path.
//!
//! A timestamp has two keys. Its spelling in UTC sorts among the other strings, so it compares as an
//! instant. Its written text lies after all scalars, and serves only `$prefix`.
//!
//! The few conditions that keys cannot decide (an order comparison with a string longer than
//! [`STRING_PREFIX_BYTES`], equality with an array or object, a path longer than
//! [`MAX_PATH_BYTES`]) name *uncertain* ranges, whose rows the caller verifies.

mod builder;
mod condition;
mod dictionary;
mod postings;
mod row_keys;
mod suffix;
#[cfg(test)]
mod tests;
mod timestamp;
mod value;

pub use builder::{DictionaryBuilder, DictionaryEncoder};
pub use condition::{Condition, KeyRange, KeyRanges, collect_path_values, encode_composite};
pub use dictionary::{Block, BlockCursor, BlockEntries, BlockWriter, find_blocks};
pub use postings::Postings;
pub use row_keys::{MAX_PATH_BYTES, RowKeys, encode_path, encode_vector_path, is_under_field};
pub use suffix::{GROUP_DIGEST_BYTES, MAX_SUFFIX_BYTES, StringGroup};
pub use timestamp::{format_timestamp_seconds, parse_timestamp_seconds};
pub use value::{
    ENCODED_NULL, STRING_PREFIX_BYTES, convert_version_1_timestamp, decode_encoded_number,
    decode_value, encode_exact_value, encode_indexed_value, get_order_prefix, is_hashed_value,
    is_timestamp_value,
};
