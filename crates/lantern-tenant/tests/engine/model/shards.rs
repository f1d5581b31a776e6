//! Divides the parts of each query among holders in this process, differently at each position.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::future::BoxFuture;
use lantern_api::{ApiError, ErrorCode, TenantName};
use lantern_cache::{Cache, CacheOptions};
use lantern_query::{PhaseForm, PhaseMessage, PhaseSession, RemoteSearcher, Shard};
use lantern_runtime::Runtime;
use lantern_scheduler::{CpuScheduler, MemoryAccount, TaskSize, WorkContext};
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
    /// Runs the sessions.
    cpu: CpuScheduler,
    request_count: AtomicU64,
    phase_count: AtomicU64,
}

struct HolderSearcher {
    holder: Arc<Holder>,
    snapshot: Snapshot,
    part_indexes: Vec<usize>,
    session: Mutex<Option<Arc<PhaseSession>>>,
}

impl RandomShards {
    pub fn new(owner: &Owner, holder_count: usize) -> Arc<Self> {
        Self::create_holders(owner, holder_count, true)
    }

    /// Puts every stored run into one of two shards, whose phases run in the process of `owner`.
    pub fn for_all_parts(owner: &Owner) -> Arc<Self> {
        Self::create_holders(owner, 2, false)
    }

    fn create_holders(owner: &Owner, holder_count: usize, keeps_runs: bool) -> Arc<Self> {
        let create_holder = |index| {
            let runtime = Runtime::new_simulated(100 + index as u64);
            let bucket = owner.client.create_client("holder").open_bucket(&runtime);
            let blocks = Cache::new(bucket, runtime.clone(), CacheOptions::default());
            let context = TenantContext::new(runtime, blocks, TenantOptions::default());
            let cache = context.create_shard_cache();
            let cpu =
                if keeps_runs { &context } else { &owner.context }.get_cpu_scheduler().clone();
            Arc::new(Holder {
                encoder: ShardEncoder::default(),
                cache,
                cpu,
                request_count: 0.into(),
                phase_count: 0.into(),
            })
        };
        let holders = (0..holder_count).map(create_holder).collect();
        Arc::new(Self { holders, keeps_runs })
    }
}

impl ShardRouter for RandomShards {
    fn is_sharded(&self, _: &TenantName) -> bool {
        !self.holders.is_empty()
    }

    fn divide_snapshot(
        &self,
        _: &TenantName,
        snapshot: &Snapshot,
        parts: &[Part],
        _: TaskSize,
    ) -> Vec<Shard> {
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
        let create_shard = |(holder, part_indexes): (&Arc<Holder>, Vec<usize>)| {
            let (holder, snapshot, session) = (holder.clone(), snapshot.clone(), Mutex::default());
            Shard::new(
                part_indexes.clone(),
                HolderSearcher { holder, snapshot, part_indexes, session },
            )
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

impl HolderSearcher {
    /// Every fifth phase finds that its session has expired.
    async fn find_or_open_session(&self) -> Result<Arc<PhaseSession>, ApiError> {
        let has_expired = self.holder.phase_count.fetch_add(1, Relaxed).is_multiple_of(5);
        if let Some(session) = self.session.lock().unwrap().clone().filter(|_| !has_expired) {
            return Ok(session);
        }
        let mut snapshot = self.snapshot.select_parts(&self.part_indexes).await?;
        if snapshot.load_parts().await?.iter().all(|part| part.get_kind() == PartKind::Stored) {
            snapshot = self.holder.transfer_snapshot(&snapshot).await;
        }
        let (session, queue) = PhaseSession::open();
        let serve_phases = async move { queue.serve_phases(&snapshot).await };
        let serve_phases = MemoryAccount::get_current().attach_to(serve_phases);
        self.holder.cpu.spawn(WorkContext::get_current(), TaskSize::Unbounded, serve_phases);
        Ok(self.session.lock().unwrap().insert(session.into()).clone())
    }
}

impl RemoteSearcher for HolderSearcher {
    fn send_phase<'a>(
        &'a self,
        message: PhaseMessage<'a>,
    ) -> BoxFuture<'a, Result<Bytes, ApiError>> {
        Box::pin(async move {
            let session = self.find_or_open_session().await?;
            match session.answer_phase(message.encode_request(PhaseForm::Abbreviated).await?).await
            {
                Err(error) if error.code == ErrorCode::SnapshotExpired => {
                    session.answer_phase(message.encode_request(PhaseForm::Complete).await?).await
                }
                result => result,
            }
        })
    }
}
