//! Sends the cache's requests to the homes, in one message for each tenant and home.
//!
//! A home downloads a new run about a second after its checkpoint. The owner keeps what it has just
//! built, so a reader asks the owner for the blocks that it or a home lacks, before it asks the bucket.
//! After the plan has changed an object's home, the former one is asked first. While a tenant changes its
//! owner, all other nodes ask the former owner before the owner, and also warm their caches from it.
//!
//! A query waits for all homes that it has asked in one poll. So one task sends those messages, and holds the
//! replies until the last has arrived. The query is then woken once instead of once for each home.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    pin::pin,
    sync::Arc,
    thread::ThreadId,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use lantern_api::{RELEASE_0_5_WRITE_VERSION, TenantName};
use lantern_bucket::Priority;
use lantern_cache::{BlockRange, CacheHomes, ObjectHandle};
use lantern_cluster::{Channel, Cluster, HostId, Plan};
use lantern_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use super::{BlockRequest, parse_run_tenant};
use crate::message::Message;

/// Bounds the messages in flight to a home that has stopped. Reads use the bucket much sooner.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// A slow home delays the replies of the others by at most this long, so their reads are not hedged.
const MAX_DELIVERY_DELAY: Duration = Duration::from_millis(10);

/// A query's larger read of one object is a scan, which must not delay the rows of searches.
const MAX_QUERY_READ_BYTES: usize = 1 << 20;

/// The former plan is one to two such periods old. A home downloads its share of a tenant in less.
const PLAN_PERIOD: Duration = Duration::from_secs(20);

#[derive(Default)]
struct RecentPlans {
    former_plan: Arc<Plan>,
    /// Replaces `former_plan` at `rotation_time`.
    next_plan: Arc<Plan>,
    rotation_time: Duration,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Home {
    tenant: TenantName,
    address: Arc<str>,
}

type Batch = Vec<(BlockRequest, oneshot::Sender<Bytes>)>;
type Replies = Vec<(oneshot::Sender<Bytes>, Bytes)>;

/// Passes replies to their reads, or holds them until [`Self::release_replies`].
struct ReplyBuffer(Mutex<Option<Replies>>);

impl ReplyBuffer {
    fn deliver_reply(&self, sender: oneshot::Sender<Bytes>, blocks: Bytes) {
        match &mut *self.0.lock() {
            Some(replies) => replies.push((sender, blocks)),
            // The read may have been cancelled, or answered by the bucket.
            None => drop(sender.send(blocks)),
        }
    }

    fn release_replies(&self) {
        let replies = self.0.lock().take();
        replies
            .into_iter()
            .flatten()
            .for_each(|(sender, blocks)| self.deliver_reply(sender, blocks));
    }
}

/// The cache holds this, so it cannot hold the `NodeContext`, which holds the cache.
#[derive(Clone)]
pub(crate) struct HomeClient {
    cluster: Cluster,
    runtime: Runtime,
    /// The requests of queries that are about to be sent, by the thread whose poll has made them.
    batches: Arc<Mutex<HashMap<ThreadId, BTreeMap<Home, Batch>>>>,
    plans: Arc<Mutex<RecentPlans>>,
}

impl HomeClient {
    pub fn new(cluster: Cluster, runtime: Runtime) -> Self {
        Self { cluster, runtime, batches: Arc::default(), plans: Arc::default() }
    }

    /// Each read of another node's blocks calls this, which keeps the result recent.
    fn update_former_plan(&self) -> Arc<Plan> {
        let (now, mut plans) = (self.runtime.now(), self.plans.lock());
        if now >= plans.rotation_time {
            let plan = self.cluster.get_view().plan.clone();
            plans.former_plan = std::mem::replace(&mut plans.next_plan, plan);
            plans.rotation_time = now + PLAN_PERIOD;
        }
        plans.former_plan.clone()
    }

    /// Returns the home of the object `key` in `former_plan`, if that is another healthy node.
    fn find_former_home(&self, former_plan: &Plan, key: &str) -> Option<Home> {
        let (tenant, view) = (parse_run_tenant(key)?, self.cluster.get_view());
        let host = former_plan.find_assignment(&tenant)?.choose_cache_home(key, |_| true)?;
        let peer = view.find_healthy(host).filter(|peer| *peer != self.cluster.get_local())?;
        Some(Home { tenant, address: peer.address.clone() })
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

    /// Returns the other node that `tenant` is leaving or has left. A drain precedes the plan, which then
    /// still has that node as the owner.
    fn find_former_owner(&self, tenant: &TenantName) -> Option<Home> {
        let view = self.cluster.get_view();
        let assignment = view.plan.find_assignment(tenant)?;
        let is_draining =
            |host: &HostId| view.find_host(*host).is_some_and(|member| member.report.is_draining);
        let host = Some(assignment.owner).filter(is_draining).or(assignment.former_owner)?;
        let peer = view.find_healthy(host).filter(|peer| *peer != self.cluster.get_local())?;
        Some(Home { tenant: tenant.clone(), address: peer.address.clone() })
    }

    /// Returns the owner of `tenant`, if this node is one of its readers or holders, or was a reader in
    /// `former_plan`.
    fn find_remote_owner(&self, former_plan: &Plan, tenant: &TenantName) -> Option<Home> {
        let (view, local) = (self.cluster.get_view(), self.cluster.get_local());
        let assignment = view.plan.find_assignment(tenant)?;
        let owner = view.find_available(assignment.owner)?;
        let former_readers = (former_plan.find_assignment(tenant).into_iter())
            .flat_map(|assignment| &assignment.readers);
        let readers = assignment.readers.iter().chain(former_readers).copied();
        let mut hosts = assignment.iterate_holders().chain(readers);
        (owner != local && hosts.any(|host| host == local.into()))
            .then(|| Home { tenant: tenant.clone(), address: owner.address.clone() })
    }

    /// Returns the nodes to ask for the blocks of `tenant` that no home has, in that order.
    fn list_owners(&self, former_plan: &Plan, tenant: &TenantName) -> Vec<Home> {
        let owners = [self.find_former_owner(tenant), self.find_remote_owner(former_plan, tenant)];
        let mut owners = Vec::from_iter(owners.into_iter().flatten());
        owners.dedup();
        owners
    }

    async fn send_batches(self, channel: Channel, batches: BTreeMap<Home, Batch>) {
        let holds_replies = batches.len() > 1;
        let (replies, mut requests) =
            (ReplyBuffer(holds_replies.then(Vec::new).into()), Vec::new());
        for (home, batch) in batches {
            requests.push(self.send_batch(home, channel, batch, &replies));
        }
        let mut requests = pin!(join_all(requests));
        let is_finished = holds_replies && timeout(MAX_DELIVERY_DELAY, &mut requests).await.is_ok();
        replies.release_replies();
        if !is_finished {
            requests.await;
        }
    }

    async fn send_batch(&self, home: Home, channel: Channel, batch: Batch, replies: &ReplyBuffer) {
        let former_plan = self.update_former_plan();
        let (mut misses, mut former_batches) = (Vec::new(), BTreeMap::<_, Batch>::new());
        for miss in self.request_batch(&home, channel, batch, replies).await {
            match self.find_former_home(&former_plan, &miss.0.key).filter(|former| *former != home)
            {
                Some(former_home) => former_batches.entry(former_home).or_default().push(miss),
                None => misses.push(miss),
            }
        }
        let request_former =
            async |(home, batch)| self.request_batch(&home, channel, batch, replies).await;
        misses.extend(
            join_all(former_batches.into_iter().map(request_former)).await.into_iter().flatten(),
        );
        if misses.is_empty() {
            return;
        }
        for owner in self.list_owners(&former_plan, &home.tenant) {
            if owner != home && !misses.is_empty() {
                misses = self.request_batch(&owner, channel, misses, replies).await;
            }
        }
    }

    /// Completes the requests of `batch` that `home` has cached, and returns those that it has not.
    /// Drops all of them if it does not reply.
    async fn request_batch(
        &self,
        home: &Home,
        channel: Channel,
        batch: Batch,
        replies: &ReplyBuffer,
    ) -> Batch {
        let requests = batch.iter().map(|(request, _)| request.clone()).collect();
        let message = Message::ReadBlocks { tenant: home.tenant.clone(), requests };
        let reply = self.cluster.send_message::<Vec<bool>>(&home.address, channel, &message, &[]);
        let mut misses = Vec::new();
        let Ok(Ok((hits, mut body))) = timeout(REPLY_TIMEOUT, reply).await else { return misses };
        for ((request, sender), is_hit) in batch.into_iter().zip(hits) {
            match is_hit {
                true => replies
                    .deliver_reply(sender, body.split_to(request.count_bytes().min(body.len()))),
                false => misses.push((request, sender)),
            }
        }
        misses
    }

    fn spawn_batches(&self, channel: Channel, batches: BTreeMap<Home, Batch>) {
        self.runtime.spawn_on(Pool::Io, self.clone().send_batches(channel, batches));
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
        let key = object.get_key();
        let home = match ranges.first().is_some_and(|range| object.is_payload(range.offset)) {
            true => (self.find_remote_home(key))
                .or_else(|| self.find_former_home(&self.update_former_plan(), key)),
            false => self.find_remote_holder(key),
        };
        let find_owner = || {
            self.list_owners(&self.update_former_plan(), &parse_run_tenant(key)?).into_iter().next()
        };
        let Some(home) = home.or_else(find_owner) else { return receiver };
        let request = BlockRequest::new(object, ranges);
        if priority > Priority::Query || request.count_bytes() > MAX_QUERY_READ_BYTES {
            self.spawn_batches(Channel::BulkBlocks, [(home, vec![(request, sender)])].into());
            return receiver;
        }
        let (thread_id, mut all_batches) = (std::thread::current().id(), self.batches.lock());
        let batches = all_batches.entry(thread_id).or_default();
        let is_first_request = batches.is_empty();
        batches.entry(home).or_default().push((request, sender));
        drop(all_batches);
        if is_first_request {
            // A query starts all its reads in one poll, so the batches are complete without a timer.
            let client = self.clone();
            self.runtime.call_after_poll(move || {
                let batches = client.batches.lock().remove(&thread_id).unwrap_or_default();
                client.spawn_batches(Channel::QueryBlocks, batches);
            });
        }
        receiver
    }

    fn request_range(&self, object: &ObjectHandle, range: Range<u64>) -> oneshot::Receiver<Bytes> {
        let (sender, receiver) = oneshot::channel();
        if self.cluster.get_write_version() >= RELEASE_0_5_WRITE_VERSION
            && let Some(tenant) = parse_run_tenant(object.get_key())
            && let Some(Home { tenant, address }) = self.find_former_owner(&tenant)
            && let Ok(length) = u32::try_from(range.end - range.start)
        {
            let request = BlockRequest::new(object, &[BlockRange { offset: range.start, length }]);
            let cluster = self.cluster.clone();
            self.runtime.spawn_on(Pool::Io, async move {
                let message = Message::ReadRange { tenant, request };
                let reply = cluster.send_message(&address, Channel::BulkBlocks, &message, &[]);
                if let Ok(Ok((true, bytes))) = timeout(REPLY_TIMEOUT, reply).await {
                    // The download may have been cancelled.
                    drop(sender.send(bytes));
                }
            });
        }
        receiver
    }
}
