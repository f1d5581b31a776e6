//! Divides the parts of a snapshot among several searchers in this process.

use lantern_api::ApiError;
use lantern_snapshot::Snapshot;
use twox_hash::XxHash64;

/// The default value has no shard, and leaves all parts to one searcher.
#[derive(Default)]
pub(crate) struct Shards {
    /// For each shard, the snapshot with only its parts.
    pub snapshots: Vec<Snapshot>,
    /// The shard of each part.
    pub shard_indexes: Vec<usize>,
}

impl Shards {
    /// Assigns each part to one of `shard_count` shards at random. The position is the seed, so each
    /// commit leads to another partition.
    #[lantern_runtime::boxed_future]
    pub async fn divide_snapshot(
        snapshot: &Snapshot,
        shard_count: usize,
    ) -> Result<Self, ApiError> {
        let choose_shard = |part_index: usize| {
            let hash = XxHash64::oneshot(snapshot.get_position().0, &part_index.to_le_bytes());
            hash as usize % shard_count
        };
        let shard_indexes: Vec<_> =
            (0..snapshot.load_parts().await?.len()).map(choose_shard).collect();
        let mut snapshots = Vec::with_capacity(shard_count);
        for shard_index in 0..shard_count {
            let is_kept = |part_index: usize| shard_indexes[part_index] == shard_index;
            snapshots.push(snapshot.retain_parts(is_kept).await?);
        }
        Ok(Self { snapshots, shard_indexes })
    }
}
