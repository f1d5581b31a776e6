//! Sends the cache's requests to the homes, in one message for each tenant and home.
//!
//! A home downloads a new run about a second after its checkpoint. The owner keeps what it has just
//! built, so a reader asks the owner for the blocks that it or a home lacks, before it asks the bucket.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_bucket::Priority;
use lantern_cache::{BlockRange, CacheHomes, ObjectHandle};
use lantern_cluster::{Channel, Cluster};
use lantern_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use super::{BlockRequest, parse_run_tenant};
use crate::message::Message;

/// Bounds the messages in flight to a home that has stopped. Reads use the bucket much sooner.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// A query's larger read of one object is a scan, which must not delay the rows of searches.
const MAX_QUERY_READ_BYTES: usize = 1 << 20;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Home {
    tenant: TenantName,
    address: Arc<str>,
}

type Batch = Vec<(BlockRequest, oneshot::Sender<Bytes>)>;

/// The cache holds this, so it cannot hold the `NodeContext`, which holds the cache.
#[derive(Clone)]
pub(crate) struct HomeClient {
    cluster: Cluster,
    runtime: Runtime,
    /// The requests of queries that are about to be sent.
    batches: Arc<Mutex<BTreeMap<Home, Batch>>>,
}

impl HomeClient {
    pub fn new(cluster: Cluster, runtime: Runtime) -> Self {
        Self { cluster, runtime, batches: Arc::default() }
    }

    fn find_remote_home(&self, key: &str) -> Option<Home> {
        let tenant = parse_run_tenant(key)?;
        let view = self.cluster.get_view();
        let peer = view.choose_cache_home(&tenant, key)?;
        (peer != self.cluster.get_local()).then(|| Home { tenant, address: peer.address.clone() })
    }

    /// Returns the first healthy holder of the object `key`, apart from this node.
    fn find_remote_holder(&self, key: &str) -> Option<Home> {
        let (tenant, view) = (parse_run_tenant(key)?, self.cluster.get_view());
        let holders = view.plan.find_assignment(&tenant)?.find_holders(key)?;
        let mut peers = holders.iter().filter_map(|host| view.find_healthy(*host));
        let peer = peers.find(|peer| *peer != self.cluster.get_local())?;
        Some(Home { tenant, address: peer.address.clone() })
    }

    /// Returns the owner of `tenant`, if this node is one of its readers or holders.
    fn find_remote_owner(&self, tenant: &TenantName) -> Option<Home> {
        let (view, local) = (self.cluster.get_view(), self.cluster.get_local());
        let assignment = view.plan.find_assignment(tenant)?;
        let owner = view.find_available(assignment.owner)?;
        let mut hosts = assignment.iterate_holders().chain(assignment.readers.iter().copied());
        (owner != local && hosts.any(|host| host == local.into()))
            .then(|| Home { tenant: tenant.clone(), address: owner.address.clone() })
    }

    async fn send_batch(self, home: Home, channel: Channel, batch: Batch) {
        let misses = self.request_batch(&home, channel, batch).await;
        if !misses.is_empty()
            && let Some(owner) = self.find_remote_owner(&home.tenant).filter(|owner| *owner != home)
        {
            self.request_batch(&owner, channel, misses).await;
        }
    }

    /// Completes the requests of `batch` that `home` has cached, and returns those that it has not.
    /// Drops all of them if it does not reply.
    async fn request_batch(&self, home: &Home, channel: Channel, batch: Batch) -> Batch {
        let requests = batch.iter().map(|(request, _)| request.clone()).collect();
        let message = Message::ReadBlocks { tenant: home.tenant.clone(), requests };
        let reply = self.cluster.send_message::<Vec<bool>>(&home.address, channel, &message, &[]);
        let mut misses = Vec::new();
        let Ok(Ok((hits, mut body))) = timeout(REPLY_TIMEOUT, reply).await else { return misses };
        for ((request, sender), is_hit) in batch.into_iter().zip(hits) {
            match is_hit {
                // The read may have been cancelled, or answered by the bucket.
                true => drop(sender.send(body.split_to(request.count_bytes().min(body.len())))),
                false => misses.push((request, sender)),
            }
        }
        misses
    }

    fn spawn_batch(&self, home: Home, channel: Channel, batch: Batch) {
        self.runtime.spawn_on(Pool::Io, self.clone().send_batch(home, channel, batch));
    }
}

impl CacheHomes for HomeClient {
    fn has_remote_home(&self, key: &str) -> bool {
        self.find_remote_home(key).is_some()
    }

    fn has_remote_index(&self, key: &str) -> bool {
        self.find_remote_holder(key).is_some()
    }

    fn request_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        priority: Priority,
    ) -> oneshot::Receiver<Bytes> {
        let (sender, receiver) = oneshot::channel();
        let find_owner = || self.find_remote_owner(&parse_run_tenant(object.get_key())?);
        let home = match ranges.first().is_some_and(|range| object.is_payload(range.offset)) {
            true => self.find_remote_home(object.get_key()).or_else(find_owner),
            false => self.find_remote_holder(object.get_key()),
        };
        let Some(home) = home else { return receiver };
        let request = BlockRequest::new(object, ranges);
        if priority > Priority::Query || request.count_bytes() > MAX_QUERY_READ_BYTES {
            self.spawn_batch(home, Channel::BulkBlocks, vec![(request, sender)]);
            return receiver;
        }
        let mut batches = self.batches.lock();
        let batch = batches.entry(home.clone()).or_default();
        batch.push((request, sender));
        if batch.len() == 1 {
            drop(batches);
            // A query starts all its reads in one poll, so the batch is complete without a timer.
            let client = self.clone();
            self.runtime.call_after_poll(move || {
                let batch = client.batches.lock().remove(&home).unwrap_or_default();
                client.spawn_batch(home, Channel::QueryBlocks, batch);
            });
        }
        receiver
    }
}
