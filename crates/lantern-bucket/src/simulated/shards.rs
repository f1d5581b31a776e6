//! The shards of a simulated store, which can stall independently.

/// A set of shards. A hash of each key selects its shard, however many processes hold the objects.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ShardSet(u32);

impl ShardSet {
    pub const SHARD_COUNT: usize = 20;
    pub const EMPTY: Self = Self(0);
    pub const ALL: Self = Self((1 << Self::SHARD_COUNT) - 1);

    /// Returns the set whose only element is the shard of `key`.
    pub fn from_key(key: &str) -> Self {
        Self(1 << (twox_hash::XxHash3_64::oneshot(key.as_bytes()) % Self::SHARD_COUNT as u64))
    }

    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub fn iterate_indexes(self) -> impl Iterator<Item = usize> {
        (0..Self::SHARD_COUNT).filter(move |index| self.0 & (1 << index) != 0)
    }
}

impl FromIterator<usize> for ShardSet {
    /// Panics unless each index is below [`Self::SHARD_COUNT`].
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| {
            assert!(index < Self::SHARD_COUNT, "shard index {index} is not below SHARD_COUNT");
            bits | 1 << index
        }))
    }
}

impl std::fmt::Debug for ShardSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iterate_indexes()).finish()
    }
}
