//! Spreads the queries of a tenant over its owner and the readers that the plan gives it.
//!
//! Every query reaches the owner, which fixes its position and proves that it is fresh. Only its
//! execution moves, to the node with the least unfinished work for the tenant. If that node refuses
//! or is slow, the next one runs the query, so a reader can delay a query, but cannot fail it.

mod attempts;
mod link;
mod set;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{Epoch, QueryRequest, TenantName};
use lantern_cluster::Peer;
use lantern_tenant::{Tenant, TenantError};
use parking_lot::Mutex;

use self::{attempts::run_attempts, link::ReaderLink, set::ReaderSet};
use crate::{context::NodeContext, encoding::encode_query_response};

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

    /// Starts a link to each reader in the plan that has none. Returns `None` if the plan has no reader.
    fn connect_readers(self: &Arc<Self>, tenant: &Tenant) -> Option<Arc<Mutex<ReaderSet>>> {
        let view = self.context.cluster.get_view();
        let mut peers = view
            .iterate_readers(tenant.get_log().get_tenant())
            // While this node drains, and after a takeover, the view may name it as a reader.
            .filter(|peer| peer.id != self.context.get_local().id)
            .peekable();
        peers.peek()?;
        let mut sets = self.sets.lock();
        let set = sets.entry(create_key(tenant)).or_default();
        let mut locked_set = set.lock();
        peers.for_each(|peer| locked_set.add_link(peer.id, || self.start_link(tenant, peer)));
        Some(set.clone())
    }

    fn start_link(self: &Arc<Self>, tenant: &Tenant, peer: &Peer) -> Arc<ReaderLink> {
        let (key, log, feed) = (create_key(tenant), tenant.get_log().clone(), tenant.open_feed());
        let link = ReaderLink::new(self.context.clone(), key.0.clone(), peer.clone());
        let (dispatcher, task_link, reader) = (self.clone(), link.clone(), peer.id);
        self.context.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = log.wait_deposed() => {}
                () = task_link.run_updates(feed) => {}
            }
            let mut sets = dispatcher.sets.lock();
            sets.entry(key).or_default().lock().remove_link(reader);
            sets.retain(|_, set| !set.lock().is_empty());
        });
        link
    }
}
