//! Gives a record its position, and starts the checkpoint or the apply that it makes due.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ErrorCode, Position};
use lantern_run::RequestKey;

use super::Sequencer;
use crate::{
    error::{Result, verify_corruption},
    head::HeadState,
    memory::measure_record,
    record::add_time_range,
};

impl Sequencer {
    /// Appends `record`. The caller holds the append gate. After an error it has no position.
    pub(super) fn append_record(
        self: &Arc<Self>,
        state: &mut HeadState,
        mut record: Bytes,
        request_key: Option<RequestKey>,
    ) -> Result<Position> {
        self.scope.get_context().check_write_deadline()?;
        // A change of the schema or of a quota may be what ends a backlog.
        let is_request = request_key.is_some();
        let extra_bytes = if is_request { 0 } else { self.scope.get_options().checkpoint_bytes };
        let previous_bytes = state.get_backlog_bytes();
        self.maintenance.check_backlog(previous_bytes.saturating_sub(extra_bytes))?;
        if state.get_schema().get_retention_ms() > 0 {
            let [min_time_ms, max_time_ms] = self.scope.get_time_range_ms();
            let time_ms = state.get_unarchived_records().advance_time(max_time_ms);
            record = add_time_range(&record, min_time_ms, time_ms);
        }
        let (size, budget) = (
            measure_record(&record, state.get_schema()),
            self.scope.get_context().get_ledger().get_memtable_budget(),
        );
        let reserve_record = || budget.reserve_record(state.get_memtable_bytes(), size.byte_count);
        let reservation = is_request.then(reserve_record).transpose().inspect_err(|error| {
            if error.code == ErrorCode::Overloaded && state.get_memtable_bytes() > 0 {
                self.maintenance.start_checkpoint();
            }
        })?;
        let position = self.log.append(record.clone())?;
        self.scope.get_tail_share().record_append(position, record.len() as u64);
        self.scope.get_timestamp_offset().add_record(self.scope.get_runtime(), position, &record);
        state
            .add_measured_record(record.clone(), size, request_key)
            .expect("this process has encoded the record");
        drop(reservation);
        self.maintenance.record_backlog_growth(previous_bytes, state.get_backlog_bytes());
        self.start_patch_measurement_if_due(state, &record, is_request);

        let options = self.scope.get_options();
        if state.get_backlog_bytes() >= options.checkpoint_bytes
            || budget.needs_checkpoint(state.get_memtable_bytes())
            || state.get_unarchived_records().needs_checkpoint(&self.scope)
        {
            self.maintenance.start_checkpoint();
        }
        let applied_position = state.get_recent_records().get_applied_position();
        if self.replica.has_apply_backlog(position.0 - applied_position.0, record.len()) {
            self.apply_job.start_if_idle(self, move |sequencer| async move {
                sequencer.log.wait_confirmed(position).await?;
                verify_corruption(&sequencer.log, sequencer.replica.apply_confirmed().await)
                    .await?;
                sequencer.replica.start_row_preparation();
                Ok(())
            });
        }
        Ok(position)
    }
}
