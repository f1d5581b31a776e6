//! Gives a tenant up, and passes on the work that its epoch has not finished.
//!
//! A released tenant may never be opened again, so whatever must still happen gets a reminder
//! before the manifest write. In return, the next epoch owes no orphan collection, and can itself be
//! released at any time. Only a crash right after a release and a PUT that lands late leave orphans
//! without a reminder. Those wait for the daily sweep, or for an epoch that lasts some minutes.

use std::{sync::Arc, time::Duration};

use super::Checkpointer;
use crate::{
    checkpoint_state::MeasuredUsage, collection::collect_released_tenant, error::Result,
    history::store_reminder,
};

/// A request that arrives during a release waits for it, so the usage is stored only if it is quick to
/// measure. It is then measured from the runs whenever it is read.
const USAGE_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReleaseKind {
    /// Another node may open the tenant at once, and this process may exit.
    Handover,
    /// The tenant stays without an owner, and this process keeps running.
    Idle,
}

impl Checkpointer {
    /// Checkpoints every record and gives the tenant up.
    pub async fn release(self: &Arc<Self>, kind: ReleaseKind) -> Result<()> {
        let (mut checkpoint, mut state) = self.close_log().await?;
        // The release cancels the running merges, whose uploads become orphans.
        let parts = checkpoint.get_view().snapshot.get_part_statistics();
        let (old_pins, mut pins) = (self.get_published_pins(), self.get_published_pins());
        pins.retain(|position, _| state.pins.iter().any(|pin| pin.0 == *position));
        let has_orphans = self.is_collecting_orphans()
            || parts.iter().any(|part| part.is_reserved)
            || checkpoint.needs_collection(&old_pins, &pins)
            // A cursor may have kept these for longer than the collection after a `compact` ran.
            || !self.scope.get_objects().list_unlinked_keys().is_empty();
        self.schedule_reminder(&mut state, has_orphans && kind == ReleaseKind::Handover).await?;
        let mut collection_reminder = None;
        if kind == ReleaseKind::Idle {
            let measurement = checkpoint.get_view().snapshot.measure_usage();
            if let Ok(Ok(usage)) = tokio::time::timeout(USAGE_TIMEOUT, measurement).await {
                state.trailer.get_or_insert_default().measured_usage = Some(MeasuredUsage {
                    position: checkpoint.get_position(),
                    logical_bytes: usage.logical_bytes,
                    edge_count: usage.edge_count,
                });
            }
            // The pin of a copy's cleaning has the expiry `u64::MAX`, and `schedule_reminder` covers it.
            let expiries = state.pins.iter().flat_map(|pin| pin.1.values());
            if let Some(time_ms) = expiries.filter_map(|seconds| seconds.checked_mul(1000)).min() {
                store_reminder(&self.scope, time_ms).await?;
            }
            if has_orphans {
                // The reminder would open the tenant again, so it is only the fallback for a crash.
                let delay_ms = self.scope.get_options().orphan_collection_delay.as_millis() as u64;
                let time_ms = self.scope.get_store_time_ms() + delay_ms;
                store_reminder(&self.scope, time_ms).await?;
                collection_reminder = Some(time_ms);
            }
        }
        let encoded_state = state.encode();
        self.log.release(checkpoint.get_position(), encoded_state.clone()).await?;
        if let Some(time_ms) = collection_reminder {
            let (scope, log) = (self.scope.clone(), self.log.clone());
            let collection = collect_released_tenant(scope, log, encoded_state, time_ms);
            self.scope.get_runtime().spawn(collection);
        }
        self.record_publication(&mut checkpoint, pins, state);
        Ok(())
    }
}
