//! Finds what an evicted node has left outside its shared stream: tenants without a tail, unfinished
//! claims, pins without an owner, dedicated streams, and deletions whose objects may remain.

use std::{collections::BTreeSet, sync::Arc};

use lantern_api::ApiError;
use lantern_bucket::MAX_KEYS_PER_REQUEST;
use lantern_cluster::NodeId;
use lantern_log::StreamId;
use tokio::time::sleep;

use super::{COLLECTION_INTERVAL, Collector, SWEEP_DELAY, sweep::SweepKind};
use crate::errors::create_retryable_error;

impl Collector {
    pub(super) async fn run_eviction_sweeps(self: Arc<Self>) {
        loop {
            sleep(5 * COLLECTION_INTERVAL).await;
            let view = self.context.cluster.get_view();
            if view.evicted_nodes.is_empty() || !self.is_sweeper() {
                continue;
            }
            sleep(SWEEP_DELAY).await;
            if let Err(error) = Box::pin(self.sweep_evicted_nodes(&view.evicted_nodes)).await {
                tracing::warn!(%error, "cannot sweep the tenants of evicted nodes");
            }
        }
    }

    /// Removes `nodes` from the member list if no tenant and no dedicated stream of theirs is left.
    async fn sweep_evicted_nodes(&self, nodes: &[NodeId]) -> Result<(), ApiError> {
        if nodes.contains(&NodeId::LOST_MEMBERS) {
            self.adopt_lost_streams().await?;
        }
        let streams =
            self.context.log.list_dedicated_streams().await.map_err(create_retryable_error)?;
        // A collection seals its stream, so only all manifests together can show that one is unused.
        let names = match streams.is_empty() {
            true => self.list_former_tenants(nodes).await.map_err(create_retryable_error)?,
            false => None,
        };
        let kind = SweepKind::Eviction(nodes);
        let mut is_complete = true;
        match names.map(Vec::from_iter) {
            Some(names) => {
                for names in names.chunks(MAX_KEYS_PER_REQUEST) {
                    is_complete &= self.sweep_tenants(names.to_vec(), kind, None).await.is_complete;
                }
            }
            None => is_complete = self.sweep_all_tenants(kind, &mut streams.into()).await?,
        }
        if is_complete {
            self.context.cluster.forget_nodes(nodes).await.map_err(create_retryable_error)?;
            self.delete_unused_rosters().await.map_err(create_retryable_error)?;
        }
        Ok(())
    }

    /// Finds the shared streams that only a corrupt member list named, so that they are collected.
    pub(super) async fn adopt_lost_streams(&self) -> Result<(), ApiError> {
        let streams: BTreeSet<StreamId> =
            self.context.log.list_streams().await.map_err(create_retryable_error)?;
        let streams: Vec<_> =
            streams.iter().filter(|id| !id.is_dedicated()).map(StreamId::to_string).collect();
        self.context.cluster.adopt_streams(&streams).await.map_err(create_retryable_error)
    }
}
