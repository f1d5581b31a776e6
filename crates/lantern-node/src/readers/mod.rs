//! Spreads the queries of a tenant over its owner and the readers that the plan gives it.
//!
//! Every query reaches the owner, which fixes its position and proves that it is fresh. Only its
//! execution moves, to the node with the least unfinished work for the tenant. If that node refuses
//! or is slow, the next one runs the query, so a reader can delay a query, but cannot fail it.
//!
//! The plan makes a former owner a reader while the new one is cold. The owner then comes last.

mod attempts;
mod link;
mod set;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{Epoch, QueryRequest, TenantName};
use lantern_cluster::{ClusterView, HostId, Peer};
use lantern_tenant::{Tenant, TenantError};
use parking_lot::Mutex;

use self::{attempts::run_attempts, link::ReaderLink, set::ReaderSet};
use crate::{context::NodeContext, encoding::encode_query_response};

/// A reader that the plan has replaced serves until its replacement does, but at most for this long.
const MAX_REPLACEMENT_TIME: Duration = Duration::from_secs(120);

/// Links belong to one epoch, because a tenant that is opened again has other checkpoint numbers.
type SetKey = (TenantName, Epoch);

fn create_key(tenant: &Tenant) -> SetKey {
    (tenant.get_log().get_tenant().clone(), tenant.get_log().get_epoch())
}

pub(crate) struct QueryDispatcher {
    context: Arc<NodeContext>,
    sets: Mutex<BTreeMap<SetKey, Arc<Mutex<ReaderSet>>>>,
}

impl QueryDispatcher {
    pub fn new(context: Arc<NodeContext>) -> Arc<Self> {
        Arc::new(Self { context, sets: Mutex::default() })
    }

    /// Returns the JSON response to `query`, which was parsed from `body`. The current
    /// [`WorkContext`] has its deadline.
    pub async fn dispatch_query(
        self: &Arc<Self>,
        tenant: &Tenant,
        query: QueryRequest,
        body: &[u8],
    ) -> Result<Bytes, TenantError> {
        match self.connect_readers(tenant) {
            Some(set) => run_attempts(&self.context, &set, tenant, &query, body).boxed().await,
            None => tenant.query_and_encode(query, encode_query_response).await,
        }
    }

    /// Returns the most confirmed records that any reader of this node's tenants lacks.
    pub fn get_max_lag_record_count(&self) -> u64 {
        self.sets
            .lock()
            .values()
            .map(|set| set.lock().get_max_lag_record_count())
            .max()
            .unwrap_or(0)
    }

    /// Iterates over the other nodes that should execute the queries of `tenant`. The plan of a move names
    /// its source in advance, which is needed only once a later plan has found this node cold.
    fn iterate_readers<'a>(
        &self,
        view: &'a ClusterView,
        tenant: &TenantName,
    ) -> impl Iterator<Item = &'a Peer> + Clone + use<'a> {
        let local_id = self.context.get_local().id;
        let assignment = view.plan.find_assignment(tenant);
        let move_source = (assignment.filter(|roles| roles.owner != self.context.get_host()))
            .and_then(|roles| roles.former_owner);
        // While this node drains, and after a takeover, the view may name it as a reader.
        (view.iterate_readers(tenant))
            .filter(move |peer| peer.id != local_id && Some(HostId::from(*peer)) != move_source)
    }

    /// Starts a link to each reader in the plan that has none. Returns `None` if the plan has no reader.
    fn connect_readers(self: &Arc<Self>, tenant: &Tenant) -> Option<Arc<Mutex<ReaderSet>>> {
        let view = self.context.cluster.get_view();
        let name = tenant.get_log().get_tenant();
        let mut peers = self.iterate_readers(&view, name).peekable();
        peers.peek()?;
        let mut sets = self.sets.lock();
        let set = sets.entry(create_key(tenant)).or_default();
        let mut locked_set = set.lock();
        let former_owner = view.plan.find_assignment(name).and_then(|roles| roles.former_owner);
        locked_set.is_owner_cold = peers.clone().any(|peer| Some(peer.into()) == former_owner);
        peers.for_each(|peer| locked_set.add_link(peer.id, || self.start_link(tenant, peer)));
        Some(set.clone())
    }

    fn start_link(self: &Arc<Self>, tenant: &Tenant, peer: &Peer) -> Arc<ReaderLink> {
        let (key, log, feed) = (create_key(tenant), tenant.get_log().clone(), tenant.open_feed());
        let link = ReaderLink::new(self.context.clone(), key.0.clone(), peer.clone());
        let (dispatcher, task_link, reader) = (self.clone(), link.clone(), peer.clone());
        self.context.runtime.spawn(async move {
            let mut planned_time = dispatcher.context.runtime.now();
            let is_needed = || dispatcher.is_reader_needed(&key, &reader, &mut planned_time);
            tokio::select! {
                biased;
                () = log.wait_deposed() => {}
                () = task_link.run_updates(feed, is_needed) => {}
            }
            let mut sets = dispatcher.sets.lock();
            sets.entry(key).or_default().lock().remove_link(reader.id);
            sets.retain(|_, set| !set.lock().is_empty());
        });
        link
    }

    /// Returns whether `reader` is healthy, and is in the plan or stands in for a reader that is still cold.
    /// `planned_time` is when it was last in the plan.
    fn is_reader_needed(&self, key: &SetKey, reader: &Peer, planned_time: &mut Duration) -> bool {
        let (view, now) = (self.context.cluster.get_view(), self.context.runtime.now());
        if self.iterate_readers(&view, &key.0).any(|peer| peer.id == reader.id) {
            *planned_time = now;
            return true;
        }
        let Some(set) = self.sets.lock().get(key).cloned() else { return false };
        let set = set.lock();
        now < *planned_time + MAX_REPLACEMENT_TIME
            && view.find_healthy(reader.into()) == Some(reader)
            && set.is_serving(reader.id, now)
            && self.iterate_readers(&view, &key.0).any(|peer| !set.is_serving(peer.id, now))
    }
}
