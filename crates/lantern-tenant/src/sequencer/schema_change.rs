//! Declares and drops fields. Each change is one record that holds the whole new schema.

use std::sync::Arc;

use lantern_api::{
    ApiError, Condition, ErrorCode, Filter, Outcome, Position, Schema, TenantGeneration,
};
use lantern_query::count_matching_rows;
use lantern_run::TenantSchema;
use lantern_scheduler::Class;

use super::Sequencer;
use crate::{
    change::record_write,
    error::{Result, report_unknown_outcome},
    head::HeadState,
    record::encode_schema_record,
};

impl Sequencer {
    pub async fn update_schema(
        self: &Arc<Self>,
        additions: &Schema,
        drop_generation: u64,
    ) -> Result<Position> {
        // The first pass reads the bucket while commits go on, and settles a request that changes
        // nothing. The second finds what it needs in the cache.
        let (mut position, mut result) = self.derive_schema(additions, drop_generation).await?;
        if matches!(result, Ok(Some(_))) {
            // Rows in memory are analyzed all at once, and those of a run in batches.
            let memtable_bytes = self.head.lock_state().get_max_memtable_bytes();
            if !additions.text.is_empty()
                && memtable_bytes >= self.scope.get_options().checkpoint_bytes
            {
                let maintenance = self.maintenance.clone();
                let checkpoint = async move { maintenance.write_checkpoint().await };
                self.scope.spawn_task(Class::Log, checkpoint).await?;
            }
            let exclusive_guard = self.append_gate.lock_exclusive().await;
            (position, result) = self.derive_schema(additions, drop_generation).await?;
            if let Ok(Some(schema)) = &result {
                position = self.append_schema(&mut self.head.lock_state(), schema)?;
                drop(exclusive_guard);
                self.start_indexing();
                self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?;
                return Ok(position);
            }
        }
        self.confirm_head(position).await?;
        Ok(result.map(|_| position)?)
    }

    pub(super) fn append_schema(
        self: &Arc<Self>,
        state: &mut HeadState,
        schema: &TenantSchema,
    ) -> Result<Position> {
        let record =
            encode_schema_record(schema.clone(), self.scope.get_context().get_write_version())?;
        self.append_record(state, record, None).inspect(|_| record_write())
    }

    /// Waits until an answer from the head at `position` is both durable and not stale.
    pub(super) async fn confirm_head(&self, position: Position) -> Result<()> {
        let barrier = self.log.take_barrier();
        self.log.wait_confirmed(position).await?;
        Ok(barrier.await?)
    }

    pub(super) fn get_head_schema(&self) -> (Position, Arc<TenantSchema>) {
        let state = self.head.lock_state();
        (state.get_position(), state.get_schema().clone())
    }

    pub async fn read_generation(&self) -> Result<TenantGeneration> {
        let (position, schema) = self.get_head_schema();
        self.confirm_head(position).await?;
        let incarnation = self.log.get_incarnation();
        Ok(TenantGeneration { incarnation, drop_generation: schema.get_drop_generation() })
    }

    /// Returns the head position, and the schema with `additions` or their conflict at that
    /// position. The schema is `None` if it has all of them already, and is final only if
    /// the caller holds the append gate.
    async fn derive_schema(
        self: &Arc<Self>,
        additions: &Schema,
        drop_generation: u64,
    ) -> Result<(Position, Result<Option<TenantSchema>, ApiError>)> {
        let (position, schema, additions) = {
            let state = self.head.lock_state();
            let (schema, changes) = (state.get_schema(), state.get_field_changes());
            let additions = changes.select_additions(additions, drop_generation, schema);
            (state.get_position(), schema.clone(), additions)
        };
        let additions = &match additions {
            Ok(additions) => additions,
            Err(conflict) => return Ok((position, Err(conflict))),
        };
        if schema.add_fields(additions, &[]).is_ok_and(|new| new == *schema) {
            return Ok((position, Ok(None)));
        }
        let (view, _) = self.fork_head().await?;
        let mut used_names = Vec::new();
        for name in additions.vectors.keys().chain(additions.text.keys()) {
            let filter = Filter::Field { path: name.clone(), condition: Condition::Exists };
            if count_matching_rows(&view.snapshot, &filter).await? > 0 {
                used_names.push(name.as_str());
            }
        }
        let new_schema = schema.add_fields(additions, &used_names);
        Ok((view.get_position(), new_schema.map(|new| (new != *schema).then_some(new))))
    }

    pub async fn drop_field(
        self: &Arc<Self>,
        name: &str,
        drop_generation: u64,
    ) -> Result<Position> {
        let (position, earlier_drop) = {
            let _shared_guard = self.append_gate.lock_shared().await;
            let mut state = self.head.lock_state();
            let (schema, position) = (state.get_schema().clone(), state.get_schema_position());
            match state.get_field_changes().find_drop(name, drop_generation, &schema, position) {
                Ok(None) => (self.append_schema(&mut state, &schema.drop_field(name))?, None),
                result => (position, result.transpose()),
            }
        };
        match earlier_drop {
            Some(_) => self.confirm_head(position).await?,
            None => self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?,
        }
        Ok(earlier_drop.unwrap_or(Ok(position))?)
    }
}

/// Refuses a commit that was encoded for the fields of `drop_generation`, if `schema` may lack one.
pub(super) fn check_fields_kept(
    schema: &TenantSchema,
    drop_generation: u64,
) -> Result<(), ApiError> {
    let change = match schema.get_fields_dropped_after(drop_generation).first() {
        _ if schema.is_restored_after(drop_generation) => "the tenant was restored".to_owned(),
        Some(name) => format!("field {name:?} was dropped"),
        None => return Ok(()),
    };
    let message = format!("{change} after the commit's drop generation {drop_generation}");
    Err(ApiError::new(ErrorCode::SchemaConflict, message).with_outcome(Outcome::Refused))
}
