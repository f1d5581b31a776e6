//! Takes pending declarations to their activation.
//!
//! The schema and the generation of each run are the only durable state, so every owner continues
//! from its checkpoint: it has the runs without the index merged, and then logs the activation at a
//! position where no row has an invalid value.

use std::{collections::BTreeMap, sync::Arc};

use lantern_api::{IndexingProgress, InvalidRow, Position};
use lantern_bucket::Priority;
use lantern_run::{DeclaredField, FieldId, ReadOptions, TenantSchema};
use lantern_scheduler::{Class, yield_if_due};
use lantern_snapshot::{Effect, Snapshot};
use parking_lot::Mutex;

use super::Sequencer;
use crate::{
    TenantError,
    error::{Result, verify_corruption},
    job::Job,
    record::{decode_record, encode_schema_record},
    scope::TenantScope,
    view::View,
};

const MAX_INVALID_ROW_COUNT: usize = 100;

pub(super) struct Indexing {
    job: Job,
    /// The rows that keep each pending field from being activated, as of the last check.
    invalid_rows: Mutex<BTreeMap<FieldId, Vec<InvalidRow>>>,
}

impl Indexing {
    pub fn new(scope: &Arc<TenantScope>) -> Self {
        Self { job: Job::new("Indexing", scope), invalid_rows: Mutex::default() }
    }

    fn get_invalid_rows(&self, field: &DeclaredField) -> Vec<InvalidRow> {
        self.invalid_rows.lock().get(&field.get_id()).cloned().unwrap_or_default()
    }
}

impl Sequencer {
    pub fn start_indexing(self: &Arc<Self>) {
        let schema = self.head.lock_state().get_schema().clone();
        if !schema.get_pending_fields().is_empty() || schema.get_active_index_generation() > 0 {
            self.indexing.job.start_or_repeat(self, Self::index_fields);
        }
    }

    /// Returns whether a pending field will be activated without another commit.
    pub fn is_indexing(&self) -> bool {
        let schema = self.head.lock_state().get_schema().clone();
        let mut fields = schema.get_pending_fields().values();
        fields.any(|field| self.indexing.get_invalid_rows(field).is_empty())
    }

    pub fn describe_indexing(&self, snapshot: &Snapshot) -> BTreeMap<String, IndexingProgress> {
        let schema = snapshot.get_schema();
        let describe_field = |(name, field): (&String, &DeclaredField)| {
            let (text, vector) = match field {
                DeclaredField::Text(field) => (Some(field.get_declaration()), None),
                DeclaredField::Vector(field) => (None, Some(field.get_declaration())),
            };
            let indexed_row_count = snapshot.get_row_count()
                - snapshot.count_rows_before(schema.get_index_generation(field.get_id()));
            let invalid_rows = self.indexing.get_invalid_rows(field);
            (name.clone(), IndexingProgress { text, vector, indexed_row_count, invalid_rows })
        };
        schema.get_pending_fields().iter().map(describe_field).collect()
    }

    async fn index_fields(self: Arc<Self>) -> Result<()> {
        let options = self.scope.get_options();
        loop {
            let position = self.log.get_last_position();
            match verify_corruption(&self.log, self.advance_indexing().await).await {
                Ok(true) => return Ok(()),
                Ok(false) if self.is_indexing() => {}
                Ok(false) => self.head.wait_for_append(position).await,
                Err(TenantError::NotOwner) => return Err(TenantError::NotOwner),
                Err(error) => {
                    self.scope.report_failure("Indexing", &error);
                    tokio::time::sleep(options.settle_delay).await;
                }
            }
        }
    }

    /// Returns whether nothing is left to do.
    async fn advance_indexing(self: &Arc<Self>) -> Result<bool> {
        let (position, schema) = self.get_head_schema();
        self.log.wait_confirmed(position).await?;
        self.maintenance.index_runs(&schema).await?;
        if schema.get_pending_fields().is_empty() {
            return Ok(true);
        }
        tokio::time::sleep(self.scope.get_options().activation_delay).await;
        // A field that was declared meanwhile shares the activation.
        if self.get_head_schema().1.get_pending_fields() == schema.get_pending_fields() {
            self.activate_valid_fields(&schema).await?;
        }
        Ok(false)
    }

    /// Activates those pending fields of `schema` for which no row has an invalid value.
    async fn activate_valid_fields(self: &Arc<Self>, schema: &TenantSchema) -> Result<()> {
        let _record_guard = self.head.lock_state().get_recent_records().create_guard();
        let view = self.replica.apply_confirmed().await?;
        let (mut fields, mut invalid_rows) = (schema.get_pending_fields().clone(), BTreeMap::new());
        for (name, &field) in &fields {
            let known_rows = self.indexing.get_invalid_rows(&field);
            let check = find_invalid_rows(view.clone(), name.clone(), field, known_rows);
            invalid_rows.insert(field.get_id(), self.scope.spawn_task(Class::Merge, check).await?);
        }
        fields.retain(|_, field| invalid_rows[&field.get_id()].is_empty());
        *self.indexing.invalid_rows.lock() = invalid_rows;
        if fields.is_empty() {
            return Ok(());
        }
        // Commits wait only for the check of the records that arrive during the first one.
        let position = self.check_later_records(view.get_position(), &mut fields).await?;
        let _exclusive_guard = self.append_gate.lock_exclusive().await;
        self.check_later_records(position, &mut fields).await?;
        let mut state = self.head.lock_state();
        fields
            .retain(|name, field| state.get_schema().get_pending_fields().get(name) == Some(field));
        if !fields.is_empty() {
            let names = Vec::from_iter(fields.keys().map(String::as_str));
            let schema = state.get_schema().activate_fields(&names);
            let record =
                encode_schema_record(schema, self.scope.get_context().get_write_version())?;
            self.append_record(&mut state, record, None)?;
        }
        Ok(())
    }

    /// Removes the `fields` for which a record after `position` has an invalid value. Returns the
    /// position of the last record.
    async fn check_later_records(
        &self,
        position: Position,
        fields: &mut BTreeMap<String, DeclaredField>,
    ) -> Result<Position> {
        let records = {
            let state = self.head.lock_state();
            state.get_recent_records().get_records(position, state.get_position())
        };
        for (position, record) in &records {
            for effect in decode_record(*position, record)?.effects {
                if let Effect::PutRow(row) = effect {
                    fields.retain(|name, field| row.find_invalid_value(name, field).is_none());
                    yield_if_due().await;
                }
            }
        }
        Ok(records.last().map_or(position, |record| record.0))
    }
}

/// Returns those of `known_rows` that are still invalid in `view` or, if there are none, other ones.
async fn find_invalid_rows(
    view: View,
    name: String,
    field: DeclaredField,
    known_rows: Vec<InvalidRow>,
) -> Result<Vec<InvalidRow>> {
    let ids = Vec::from_iter(known_rows.iter().map(|row| row.id.as_str()));
    let rows = view.snapshot.get_rows(&ids, &[]).await?.into_iter().flatten();
    let mut invalid_rows =
        Vec::from_iter(rows.filter_map(|row| row.find_invalid_value(&name, &field)));
    if !invalid_rows.is_empty() {
        return Ok(invalid_rows);
    }
    let options = ReadOptions { priority: Priority::Background, retain_in_memory: false };
    for part in view.snapshot.load_parts().await? {
        let limit @ 1.. = MAX_INVALID_ROW_COUNT - invalid_rows.len() else { break };
        let (schema, dead_rows) = (view.snapshot.get_schema(), part.get_dead_rows());
        let rows =
            part.get_data().find_invalid_rows(schema, (&name, &field), dead_rows, limit, options);
        invalid_rows.extend(rows.await?);
    }
    Ok(invalid_rows)
}
