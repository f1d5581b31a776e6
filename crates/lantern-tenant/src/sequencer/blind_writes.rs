//! Sequences a small commit that reads nothing, in one synchronous call.
//!
//! Such a commit depends only on the schema, so it is encoded from its body without a lock, and then
//! appended under one acquisition of the head's lock. Whatever would need a wait, a read or the wording
//! of an abort makes this path return `None` before it has changed anything. The caller then parses the
//! body again for [`Sequencer::sequence_commit`], which would have appended the same record.

use std::sync::Arc;

use lantern_api::{BlindWrite, CommitResponse, SettingKey};
use lantern_run::RequestKey;
use lantern_scheduler::Class;

use super::{
    MAX_INLINE_OPERATION_COUNT, SequencedCommit, Sequencer, check_request_horizon,
    schema_change::check_fields_kept,
};
use crate::{error::Result, evaluation::encode_blind_write, head::HeadState};

impl Sequencer {
    /// See [`Tenant::sequence_blind_write`](crate::Tenant::sequence_blind_write).
    pub fn sequence_blind_write(
        self: &Arc<Self>,
        body: &[u8],
        drop_generation: u64,
    ) -> Option<Result<SequencedCommit>> {
        let schema = self.head.lock_state().get_schema().clone();
        check_fields_kept(&schema, drop_generation).ok()?;
        let is_vector_field = |name: &str| schema.vectors.contains_key(name);
        let mut write =
            BlindWrite::parse_body(body, MAX_INLINE_OPERATION_COUNT.get_value(), &is_vector_field)?;
        let epoch = self.log.get_epoch();
        let record = encode_blind_write(&mut write, &schema, epoch)?;
        let key = RequestKey::new(write.request_id);

        let _shared_guard = self.append_gate.try_lock_shared()?;
        let mut state = self.head.lock_state();
        let storage_quota = schema.get_setting(SettingKey::LogicalBytes);
        if !Arc::ptr_eq(state.get_schema(), &schema)
            || !self.is_certainly_new(&state, write.request_id, &key)
            || storage_quota.is_some_and(|quota| self.compute_max_size(&state, &record) > quota)
        {
            return None;
        }
        if let Err(error) = state.charge_rate_quota(Class::Commit, self.scope.get_runtime()) {
            return Some(Err(error.into()));
        }
        Some(self.append_record(&mut state, record, Some(key)).map(|position| {
            let response =
                CommitResponse { position, epoch, replayed: false, affected: Vec::new() };
            SequencedCommit { position, is_replay: false, reply: Ok(response) }
        }))
    }

    /// Returns whether memory alone proves that no record has the request `id`, whose stored form is
    /// `key`. The recent records are trimmed only under the lock of `state`, after the view has them.
    fn is_certainly_new(&self, state: &HeadState, id: &str, key: &RequestKey) -> bool {
        let snapshot = self.replica.get_view().snapshot;
        state.find_download().is_none()
            && state.get_recent_records().find_request(key).is_none()
            && !snapshot.may_contain_request(key)
            && check_request_horizon(&snapshot, id, key).is_ok()
    }
}
