//! A tenant's data at one position, and the operations that change it.

use std::collections::BTreeMap;

use lantern_api::*;
use serde_json::json;

use super::declarations::check_text_values;
use super::field_updates::apply_updates;
use super::query::View;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Row {
    pub version: Position,
    /// Every field but the vectors.
    pub fields: Fields,
    pub vectors: BTreeMap<String, Vec<f32>>,
}

impl Row {
    pub fn remove_field(&mut self, name: &str) {
        self.fields.remove(name);
        self.vectors.remove(name);
    }
}

/// Source, label and target.
pub(super) type EdgeKey = (String, String, String);

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct State {
    pub schema: Schema,
    pub pending_schema: Schema,
    pub rows: BTreeMap<String, Row>,
    pub edges: BTreeMap<EdgeKey, Fields>,
}

/// The `$version` that a filter sees in a row that its own transaction has written.
const UNCOMMITTED_VERSION: Position = Position(u64::MAX);

fn create_precondition_error(id: &str, current_version: Option<Position>) -> ApiError {
    ApiError::new(ErrorCode::PreconditionFailed, format!("row {id:?} has another version"))
        .with_detail("id", id)
        .with_detail("current_version", json!(current_version))
}

impl State {
    /// Returns the row count of each `_where` operation. After an error the state is unusable.
    pub fn execute_transaction(
        &mut self,
        request: &CommitRequest,
        changed_at: Position,
        position: Position,
    ) -> Result<Vec<u64>, ApiError> {
        for precondition in &request.preconditions {
            match precondition {
                Precondition::Row { id, version } => {
                    let current_version = self.rows.get(id).map(|row| row.version);
                    if current_version != *version {
                        return Err(create_precondition_error(id, current_version));
                    }
                }
                Precondition::Position { position } if changed_at > *position => {
                    let message = format!("the data changed at position {changed_at}");
                    return Err(ApiError::new(ErrorCode::PreconditionFailed, message));
                }
                Precondition::Position { position: required } if *required >= position => {
                    let message = format!("position {required} has not been reached");
                    return Err(ApiError::new(ErrorCode::PreconditionFailed, message));
                }
                Precondition::Position { .. } => {}
            }
        }
        let mut affected = Vec::new();
        for operation in &request.operations {
            affected.extend(self.apply_operation(operation, UNCOMMITTED_VERSION)?);
        }
        let written_rows = self.rows.values_mut().filter(|row| row.version == UNCOMMITTED_VERSION);
        written_rows.for_each(|row| row.version = position);
        Ok(affected)
    }

    fn apply_operation(
        &mut self,
        operation: &Operation,
        position: Position,
    ) -> Result<Option<u64>, ApiError> {
        match operation {
            Operation::Upsert(Upsert { id, fields }) => {
                self.rows.remove(id);
                self.patch_rows(std::slice::from_ref(id), fields, &[], position)?;
            }
            Operation::Patch(patch @ Patch { id, set, unset, create, .. }) => {
                if !create && !self.rows.contains_key(id) {
                    return Err(create_precondition_error(id, None));
                }
                self.patch_rows(std::slice::from_ref(id), set, unset, position)?;
                self.update_rows(std::slice::from_ref(id), patch.get_updates())?;
            }
            Operation::Delete(Delete { id, edges }) => self.delete_row(id, *edges),
            Operation::PatchWhere(patch @ PatchWhere { filter, max_rows, set, unset, .. }) => {
                let ids = self.find_matching_ids(filter, *max_rows)?;
                self.patch_rows(&ids, set, unset, position)?;
                self.update_rows(&ids, patch.get_updates())?;
                return Ok(Some(ids.len() as u64));
            }
            Operation::DeleteWhere(DeleteWhere { filter, max_rows, edges }) => {
                let ids = self.find_matching_ids(filter, *max_rows)?;
                ids.iter().for_each(|id| self.delete_row(id, *edges));
                return Ok(Some(ids.len() as u64));
            }
            Operation::UpsertEdge(edge) => {
                let key = (edge.source.clone(), edge.label.clone(), edge.target.clone());
                self.edges.insert(key, edge.fields.clone());
            }
            Operation::DeleteEdges(pattern) => self.edges.retain(|(source, label, target), _| {
                [(&pattern.source, source), (&pattern.label, label), (&pattern.target, target)]
                    .iter()
                    .any(|(required, actual)| required.as_ref().is_some_and(|id| id != *actual))
            }),
        }
        Ok(None)
    }

    /// Creates the rows that are missing.
    fn patch_rows(
        &mut self,
        ids: &[String],
        set: &Fields,
        unset: &[String],
        position: Position,
    ) -> Result<(), ApiError> {
        self.schema.text.keys().try_for_each(|path| check_text_values(set, path))?;
        let mut patch = Row::default();
        for (name, value) in set {
            if let Some(declaration) = self.schema.vectors.get(name) {
                patch.vectors.insert(name.clone(), declaration.decode_vector(name, value)?);
            } else {
                patch.fields.insert(name.clone(), value.clone());
            }
        }
        for id in ids {
            let row = self.rows.entry(id.clone()).or_default();
            row.version = position;
            row.fields.extend(patch.fields.clone());
            row.vectors.extend(patch.vectors.clone());
            unset.iter().for_each(|name| row.remove_field(name));
        }
        Ok(())
    }

    fn update_rows(&mut self, ids: &[String], updates: FieldUpdates) -> Result<(), ApiError> {
        if updates.iterate_names().any(|name| self.schema.vectors.contains_key(name)) {
            return Err(ApiError::invalid_request("an update names a vector field"));
        }
        for id in ids.iter().filter(|_| !updates.is_empty()) {
            let Row { mut fields, version, .. } = self.rows[id].clone();
            apply_updates(&mut fields, updates)
                .ok_or(ApiError::invalid_request("an update failed"))?;
            fields.retain(|name, _| updates.iterate_names().any(|updated| updated == name));
            self.patch_rows(std::slice::from_ref(id), &fields, &[], version)?;
        }
        Ok(())
    }

    fn delete_row(&mut self, id: &str, deletion: EdgeDeletion) {
        self.rows.remove(id);
        self.edges.retain(|(source, _, target), _| match deletion {
            EdgeDeletion::All => source != id && target != id,
            EdgeDeletion::Out => source != id,
            EdgeDeletion::None => true,
        });
    }

    fn find_matching_ids(&self, filter: &Filter, max_rows: usize) -> Result<Vec<String>, ApiError> {
        let view = View::new(self);
        view.check_filters([filter])?;
        let ids = view.select_ids(Some(filter));
        check_limit("the count of matching rows", ids.len(), max_rows)?;
        Ok(ids.into_iter().map(str::to_owned).collect())
    }
}
