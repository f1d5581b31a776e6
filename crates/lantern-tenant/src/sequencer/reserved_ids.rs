//! Aborted request ids with which the tenant itself remembers that something has happened.

use std::sync::Arc;

use lantern_run::RequestKey;

use super::Sequencer;
use crate::{
    error::Result,
    fingerprint::Fingerprint,
    record::{RecordWriter, RequestOutcome},
};

impl Sequencer {
    /// Returns whether `id` has a record, which may be unconfirmed.
    pub async fn is_id_reserved(&self, id: &str) -> Result<bool> {
        Ok(self.look_up_id(id).await?.is_some())
    }

    /// Makes [`Self::is_id_reserved`] hold durably. Unlike [`Self::resolve`], it uses no quota.
    pub async fn reserve_id(self: &Arc<Self>, id: &str) -> Result<()> {
        self.reserve_id_with_outcome(id, &RequestOutcome::Resolved).await
    }

    pub(super) async fn reserve_id_with_outcome(
        self: &Arc<Self>,
        id: &str,
        outcome: &RequestOutcome,
    ) -> Result<()> {
        // This keeps the records that are appended after the lookup.
        let _retention_guard = self.head.lock_state().get_recent_records().create_guard();
        if !self.is_id_reserved(id).await? {
            let _gate_guard = self.append_gate.lock_shared().await;
            let (mut state, key) = (self.head.lock_state(), RequestKey::new(id));
            if state.get_recent_records().find_request(&key).is_none() {
                let writer = RecordWriter::new(id, &Fingerprint::default());
                let record = writer.finish(outcome);
                self.append_record(&mut state, record, Some(key))?;
            }
        }
        Ok(self.log.wait_confirmed(self.log.get_last_position()).await?)
    }
}
