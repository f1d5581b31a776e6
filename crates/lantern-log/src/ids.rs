//! Identifiers of streams and slots, and the bucket keys built from them.

use std::{fmt, ops::Add, str::FromStr};

use lantern_api::{Epoch, Position, TenantName};
pub use lantern_bucket::STREAM_PREFIX;
use serde::{Deserialize, Serialize};

use crate::format::MAX_REPEAT_COUNT;

/// The prefix of every manifest key. Nothing else is stored under it.
pub const MANIFEST_PREFIX: &str = "tenants/";

/// The random, never reused identifier of a stream. Its lowest bit records the layout.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId([u64; 2]);

impl StreamId {
    pub(crate) fn new(random_bits: u128, is_dedicated: bool) -> Self {
        Self::from_bits(random_bits & !1 | u128::from(is_dedicated))
    }

    pub(crate) fn from_bits(bits: u128) -> Self {
        Self([(bits >> 64) as u64, bits as u64])
    }

    pub(crate) fn to_bits(self) -> u128 {
        u128::from(self.0[0]) << 64 | u128::from(self.0[1])
    }

    /// Returns whether the stream was created for a single tenant epoch.
    pub fn is_dedicated(self) -> bool {
        self.0[1] & 1 == 1
    }

    /// Returns how many earlier sections a segment of this stream may repeat. Its end needs that many
    /// more seals, and a failed node may leave thousands of dedicated streams, so those repeat none.
    pub fn get_max_repeat_count(self) -> u64 {
        if self.is_dedicated() { 0 } else { MAX_REPEAT_COUNT }
    }

    /// Returns the slots after `slot` whose segments may repeat its section.
    pub fn iterate_repeating_slots(self, slot: Slot) -> impl Iterator<Item = Slot> + Send {
        (1..=self.get_max_repeat_count()).map(move |offset| slot + offset)
    }

    /// Returns the prefix of every key of this stream.
    pub fn get_prefix(self) -> String {
        format!("{STREAM_PREFIX}{self}/")
    }

    /// Returns the key of `slot`. Keys sort in slot order.
    pub fn get_slot_key(self, slot: Slot) -> String {
        format!("{STREAM_PREFIX}{self}/{:016}", slot.0)
    }

    /// Returns the prefix of the keys of this stream's packs.
    pub fn get_pack_prefix(self) -> String {
        format!("{STREAM_PREFIX}{self}/packs/")
    }

    /// Returns the key of the pack that ends at `end_slot`. It ends with the pack's last slot, like
    /// the key of that slot, so a collector of Lantern 0.1 deletes both together.
    pub fn get_pack_key(self, end_slot: Slot) -> String {
        format!("{}{:016}", self.get_pack_prefix(), end_slot.0.saturating_sub(1))
    }

    /// Returns the key of the object that holds the first slot that anyone still needs.
    pub fn get_trim_key(self) -> String {
        format!("{STREAM_PREFIX}{self}/trim")
    }

    /// Returns the key of the stream's end record. It is outside [`Self::get_prefix`], so that
    /// deleting the stream's directory does not remove it.
    pub fn get_end_record_key(self) -> String {
        format!("ends/{self}")
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.to_bits())
    }
}

impl fmt::Debug for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for StreamId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self::from_bits)
    }
}

/// The index of an object in a stream, from 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Slot(pub u64);

impl Slot {
    /// Iterates over the slots from `self` up to, and excluding, `end`.
    pub fn iterate_until(self, end: Slot) -> impl Iterator<Item = Slot> + Send {
        (self.0..end.0).map(Slot)
    }
}

impl Add<u64> for Slot {
    type Output = Slot;

    fn add(self, count: u64) -> Slot {
        Slot(self.0.saturating_add(count))
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Returns the key of the manifest of `tenant`.
pub fn get_manifest_key(tenant: &TenantName) -> String {
    format!("{MANIFEST_PREFIX}{tenant}/manifest")
}

/// Returns the tenant that a key from [`get_manifest_key`] names.
pub fn parse_manifest_key(key: &str) -> Option<TenantName> {
    key.strip_prefix(MANIFEST_PREFIX)?.strip_suffix("/manifest")?.parse().ok()
}

/// Returns the prefix of every blob of `tenant`.
pub fn get_blob_prefix(tenant: &TenantName) -> String {
    format!("blobs/{tenant}/")
}

/// Returns the key of a large record. An epoch assigns each position once, so no key is reused.
pub fn get_blob_key(tenant: &TenantName, epoch: Epoch, position: Position) -> String {
    format!("blobs/{tenant}/{}-{}", epoch.0, position.0)
}

pub(crate) fn parse_blob_key(key: &str) -> Option<(Epoch, Position)> {
    let (epoch, position) = key.rsplit_once('/')?.1.split_once('-')?;
    Some((Epoch(epoch.parse().ok()?), Position(position.parse().ok()?)))
}

/// Returns the slot that a key from [`StreamId::get_slot_key`] names.
pub fn parse_slot_key(key: &str) -> Option<Slot> {
    key.strip_prefix(STREAM_PREFIX)?.split_once('/')?.1.parse().ok().map(Slot)
}

/// Returns the end slot that a key from [`StreamId::get_pack_key`] names.
pub fn parse_pack_key(key: &str) -> Option<Slot> {
    Some(Slot(key.strip_prefix(STREAM_PREFIX)?.split_once("/packs/")?.1.parse().ok()?) + 1)
}
