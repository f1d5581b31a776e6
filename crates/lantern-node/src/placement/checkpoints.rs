//! The latest checkpoints of the tenants that this node caches. Those of other nodes' tenants come
//! from their owners, which costs no bucket request.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::TenantName;
use lantern_cache::StoredObject;
use lantern_cluster::{HostId, Peer};
use lantern_tenant::TenantContext;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use twox_hash::XxHash3_64;

use crate::{
    context::NodeContext,
    message::{CheckpointStates, Message},
    ownership::OpenTenant,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A checkpoint that its owner no longer confirms stays cached for this long, for a takeover.
const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(60);

/// The objects that one checkpoint state names.
#[derive(Clone)]
pub(super) struct Checkpoint {
    /// Identifies the state.
    pub checksum: u64,
    pub objects: Arc<[StoredObject]>,
    /// When it was last known to be the tenant's latest.
    pub confirmation_time: Duration,
}

impl Checkpoint {
    /// A state that cannot be decoded has no objects. Its owner reports the error.
    pub fn new(state: &[u8], confirmation_time: Duration) -> Self {
        let objects = TenantContext::list_checkpoint_objects(state).unwrap_or_default().into();
        Self { checksum: XxHash3_64::oneshot(state), objects, confirmation_time }
    }

    pub fn list_object_ids(&self) -> BTreeSet<u128> {
        self.objects.iter().map(|object| object.handle.get_id()).collect()
    }

    /// Returns the bytes of the index and of the payload.
    pub fn count_bytes(&self) -> [u64; 2] {
        self.objects.iter().fold([0, 0], |[index_bytes, payload_bytes], object| {
            let length = object.index_range.end - object.index_range.start;
            [index_bytes + length, payload_bytes + object.handle.get_size() - length]
        })
    }

    /// Iterates over the objects with a part of an index that other nodes can serve. That omits the
    /// dead marks and the runs of format 1.
    pub fn iterate_index_objects(&self) -> impl Iterator<Item = &StoredObject> + Clone {
        self.objects.iter().filter(|object| {
            object.handle.get_checksum_seed().is_some() && !object.index_range.is_empty()
        })
    }

    /// Returns the payload bytes of each object that has more than `min_bytes` of them, by key.
    pub fn list_large_objects(&self, min_bytes: u64) -> BTreeMap<String, u64> {
        let find_entry = |StoredObject { handle, index_range }: &StoredObject| {
            let byte_count = handle.get_size() - (index_range.end - index_range.start);
            (byte_count > min_bytes).then(|| (handle.get_key().to_owned(), byte_count))
        };
        self.objects.iter().filter_map(find_entry).collect()
    }
}

pub(super) struct Checkpoints {
    context: Arc<NodeContext>,
    /// Each with the state that it was decoded from.
    entries: Mutex<BTreeMap<TenantName, (Bytes, Checkpoint)>>,
}

impl Checkpoints {
    pub fn new(context: Arc<NodeContext>) -> Arc<Self> {
        Arc::new(Self { context, entries: Mutex::default() })
    }

    pub fn find_checkpoint(&self, tenant: &TenantName) -> Option<Checkpoint> {
        self.entries.lock().get(tenant).map(|(_, checkpoint)| checkpoint.clone())
    }

    pub fn read_local_checkpoint(&self, open: &OpenTenant) -> Checkpoint {
        self.record_state(&open.name, open.tenant.get_log().get_checkpoint_state())
    }

    /// Returns the checkpoints that the latest few polls have confirmed.
    pub fn list_current(&self) -> Vec<Checkpoint> {
        let min_time = self.context.runtime.now().saturating_sub(3 * POLL_INTERVAL);
        let entries = self.entries.lock();
        let checkpoints = entries.values().map(|(_, checkpoint)| checkpoint);
        checkpoints.filter(|checkpoint| checkpoint.confirmation_time >= min_time).cloned().collect()
    }

    fn record_state(&self, tenant: &TenantName, state: Bytes) -> Checkpoint {
        let now = self.context.runtime.now();
        if let Some((known_state, checkpoint)) = self.entries.lock().get_mut(tenant)
            && std::ptr::eq::<[u8]>(&**known_state, &*state)
        {
            checkpoint.confirmation_time = now;
            return checkpoint.clone();
        }
        let checkpoint = Checkpoint::new(&state, now);
        self.entries.lock().insert(tenant.clone(), (state, checkpoint.clone()));
        checkpoint
    }

    /// Polls the owners of the tenants for which this node has a role.
    pub async fn run_polling(self: Arc<Self>) {
        loop {
            let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
            let mut requests = BTreeMap::<HostId, Vec<_>>::new();
            for (tenant, assignment) in view.plan.iterate_host_assignments(host) {
                if assignment.owner != host {
                    let checksum = self.find_checkpoint(tenant).map(|known| known.checksum);
                    requests.entry(assignment.owner).or_default().push((tenant.clone(), checksum));
                }
            }
            let polls = requests.into_iter().filter_map(|(owner, checksums)| {
                let poll = self.poll_owner(&view.find_host(owner)?.peer, checksums);
                Some(timeout(POLL_INTERVAL, poll))
            });
            tokio::join!(join_all(polls.collect::<Vec<_>>()), sleep(POLL_INTERVAL));
            let now = self.context.runtime.now();
            self.entries.lock().retain(|_, (state, checkpoint)| {
                let age = now.saturating_sub(checkpoint.confirmation_time);
                // The state of a released tenant contains its schema, which no reservation covers.
                if age > 2 * POLL_INTERVAL {
                    *state = Bytes::new();
                }
                age <= MAX_UNCONFIRMED_TIME
            });
        }
    }

    async fn poll_owner(&self, owner: &Peer, checksums: Vec<(TenantName, Option<u64>)>) {
        let message = Message::GetCheckpoints { checksums };
        let reply = self.context.call_peer::<CheckpointStates>(owner, &message, &[]).await;
        for (tenant, state) in reply.into_iter().flat_map(|(states, _)| states) {
            if let Some(state) = state {
                self.record_state(&tenant, state);
            } else if let Some((_, checkpoint)) = self.entries.lock().get_mut(&tenant) {
                checkpoint.confirmation_time = self.context.runtime.now();
            }
        }
    }
}
