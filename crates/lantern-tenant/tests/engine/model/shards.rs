//! Divides the parts of each query among holders in this process, differently at each position.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use lantern_api::{ApiError, TenantName};
use lantern_cache::{Cache, CacheOptions};
use lantern_query::{DEFAULT_MEMORY_LIMIT, RemoteSearcher, Shard, answer_phase};
use lantern_runtime::Runtime;
use lantern_snapshot::{Part, PartKind, ShardCache, ShardEncoder, Snapshot};
use lantern_tenant::{ShardRouter, TenantContext, TenantOptions};
use twox_hash::XxHash64;

use crate::support::Owner;

/// Each holder serves all owners of a test, and so keeps values from other epochs and positions.
pub struct RandomShards {
    holders: Vec<Arc<Holder>>,
    /// Whether the coordinator keeps some of the stored runs.
    keeps_runs: bool,
}

struct Holder {
    encoder: ShardEncoder,
    cache: ShardCache,
    request_count: AtomicU64,
}

struct HolderSearcher {
    holder: Arc<Holder>,
    snapshot: Snapshot,
    part_indexes: Vec<usize>,
}

impl RandomShards {
    pub fn new(owner: &Owner, holder_count: usize) -> Arc<Self> {
        Self::create_holders(owner, holder_count, true)
    }

    /// Puts every stored run into one of two shards.
    pub fn for_all_parts(owner: &Owner) -> Arc<Self> {
        Self::create_holders(owner, 2, false)
    }

    fn create_holders(owner: &Owner, holder_count: usize, keeps_runs: bool) -> Arc<Self> {
        let create_holder = |index| {
            let runtime = Runtime::new_simulated(100 + index as u64);
            let bucket = owner.client.create_client("holder").open_bucket(&runtime);
            let blocks = Cache::new(bucket, runtime.clone(), CacheOptions::default());
            let cache =
                TenantContext::new(runtime, blocks, TenantOptions::default()).create_shard_cache();
            Arc::new(Holder { encoder: ShardEncoder::default(), cache, request_count: 0.into() })
        };
        let holders = (0..holder_count).map(create_holder).collect();
        Arc::new(Self { holders, keeps_runs })
    }
}

impl ShardRouter for RandomShards {
    fn is_sharded(&self, _: &TenantName) -> bool {
        !self.holders.is_empty()
    }

    fn divide_snapshot(&self, _: &TenantName, snapshot: &Snapshot, parts: &[Part]) -> Vec<Shard> {
        let seed = snapshot.get_position().0;
        // The last group stays with the coordinator.
        let mut groups = vec![Vec::new(); self.holders.len() + 1];
        for (index, part) in parts.iter().enumerate() {
            // At three positions of four, only stored runs are in shards, as in a cluster.
            if part.get_live_row_count() > 0
                && (part.get_kind() == PartKind::Stored || seed.is_multiple_of(4))
            {
                let hash = XxHash64::oneshot(seed, &index.to_le_bytes()) as usize;
                groups[hash % (self.holders.len() + usize::from(self.keeps_runs))].push(index);
            }
        }
        let create_shard = |(holder, part_indexes): (&Arc<Holder>, Vec<usize>)| Shard {
            part_indexes: part_indexes.clone(),
            searcher: Box::new(HolderSearcher {
                holder: holder.clone(),
                snapshot: snapshot.clone(),
                part_indexes,
            }),
        };
        self.holders.iter().zip(groups).map(create_shard).collect()
    }
}

impl Holder {
    /// Returns the holder's copy of `snapshot`. Now and then, it has restarted or a reply is lost.
    async fn transfer_snapshot(&self, snapshot: &Snapshot) -> Snapshot {
        let request_index = self.request_count.fetch_add(1, Relaxed);
        if request_index.is_multiple_of(101) {
            self.cache.retain_runs(|_| false);
        }
        for is_complete in [false, true] {
            let (state, values) =
                self.encoder.describe_snapshot(snapshot, is_complete).await.unwrap();
            if let Some(copy) = self.cache.open_snapshot(&state) {
                if !request_index.is_multiple_of(3) {
                    self.encoder.record_acknowledgement(values);
                }
                return copy;
            }
        }
        panic!("the holder cannot open a complete state");
    }
}

impl RemoteSearcher for HolderSearcher {
    fn send_phase(&self, request: Bytes) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let mut snapshot = self.snapshot.select_parts(&self.part_indexes).await?;
            if snapshot.load_parts().await?.iter().all(|part| part.get_kind() == PartKind::Stored) {
                snapshot = self.holder.transfer_snapshot(&snapshot).await;
            }
            answer_phase(&snapshot, &request, DEFAULT_MEMORY_LIMIT).await
        })
    }
}
