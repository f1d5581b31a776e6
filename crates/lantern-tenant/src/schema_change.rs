//! Declares and drops fields. Each change is one record that holds the whole new schema.

use std::sync::Arc;

use lantern_api::{ApiError, Condition, ErrorCode, Filter, Position, Schema};
use lantern_query::count_matching_rows;
use lantern_run::TenantSchema;

use crate::{
    engine::Engine,
    error::{Result, report_unknown_outcome},
    record::encode_schema_record,
};

impl Engine {
    pub async fn update_schema(self: &Arc<Self>, additions: &Schema) -> Result<Position> {
        // The first pass reads the bucket while commits go on, and settles a request that changes
        // nothing. The second finds what it needs in the cache.
        let (mut position, mut result) = self.derive_schema(additions).await?;
        if matches!(result, Ok(Some(_))) {
            let exclusive_guard = self.append_gate.write().await;
            (position, result) = self.derive_schema(additions).await?;
            if let Ok(Some(schema)) = &result {
                let record = encode_schema_record(schema);
                position = self.append_record(&mut self.state.lock(), record, None)?;
                drop(exclusive_guard);
                self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?;
                return Ok(position);
            }
        }
        let barrier = self.log.take_barrier();
        self.log.wait_confirmed(position).await?;
        barrier.await?;
        Ok(result.map(|_| position)?)
    }

    /// Returns the head position, and the schema with `additions` or their conflict at that
    /// position. The schema is `None` if it has all of them already.
    async fn derive_schema(
        self: &Arc<Self>,
        additions: &Schema,
    ) -> Result<(Position, Result<Option<TenantSchema>, ApiError>)> {
        let (position, schema) = {
            let state = self.state.lock();
            (state.recent.get_head_position(), state.schema.clone())
        };
        if schema.add_fields(additions).is_ok_and(|new_schema| new_schema == *schema) {
            return Ok((position, Ok(None)));
        }
        let (view, schema) = self.fork_head().await?;
        let names = additions.vectors.keys().chain(additions.text.keys());
        for name in names.filter(|name| !schema.is_declared(name)) {
            let filter = Filter::Field { path: name.clone(), condition: Condition::Exists };
            let row_count = count_matching_rows(&view.snapshot, &filter).await?;
            if row_count > 0 {
                let message = format!(
                    "field {name:?} cannot be declared, because {row_count} rows already use it"
                );
                let error = ApiError::new(ErrorCode::SchemaConflict, message);
                return Ok((view.get_position(), Err(error)));
            }
        }
        let new_schema = schema.add_fields(additions);
        Ok((view.get_position(), new_schema.map(|new| (new != *schema).then_some(new))))
    }

    pub async fn drop_field(self: &Arc<Self>, name: &str) -> Result<Position> {
        let position = {
            let _shared_guard = self.append_gate.read().await;
            let mut state = self.state.lock();
            let record = encode_schema_record(&state.schema.drop_field(name));
            self.append_record(&mut state, record, None)?
        };
        self.log.wait_confirmed(position).await.map_err(report_unknown_outcome)?;
        Ok(position)
    }
}
