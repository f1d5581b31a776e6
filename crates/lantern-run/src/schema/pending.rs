//! Declares fields, at once or by indexing the existing rows in place.
//!
//! The declaration of a field that rows use is *pending*: it starts a generation, from which builds
//! write its index, and changes nothing else. Once no older run has a live row, a second change of the
//! schema *activates* it. That masks the JSON values of a vector field, as a drop does.

use std::collections::BTreeMap;

use lantern_api::{ApiError, ErrorCode, Schema, Validate, is_path_in_field};
use lantern_index::text::AnalyzerVersion;
use serde::{Deserialize, Serialize};

use super::{FieldId, TenantSchema, TextField, VectorField};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeclaredField {
    Vector(VectorField),
    Text(TextField),
}

impl DeclaredField {
    pub fn get_id(&self) -> FieldId {
        match self {
            Self::Vector(field) => field.id,
            Self::Text(field) => field.id,
        }
    }

    fn with_id(self, id: FieldId) -> Self {
        match self {
            Self::Vector(field) => Self::Vector(VectorField { id, ..field }),
            Self::Text(field) => Self::Text(TextField { id, ..field }),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexingState {
    pending_fields: BTreeMap<String, DeclaredField>,
    /// For each field that is or was pending, the first generation whose runs have its index.
    index_generations: BTreeMap<FieldId, u64>,
    /// The generation that the activation of each vector field started.
    conversion_generations: BTreeMap<String, u64>,
    /// The generation that the last replacement of each name's declaration started.
    replacement_generations: BTreeMap<String, u64>,
}

impl IndexingState {
    pub fn remove_field(&mut self, name: &str) {
        self.pending_fields.retain(|path, _| !is_path_in_field(path, name));
        self.conversion_generations.remove(name);
    }
}

impl TenantSchema {
    /// Returns this schema with the fields of `additions`, of which rows use `used_names`. Declaring
    /// a field again in the same way only cancels another, pending declaration.
    pub fn add_fields(&self, additions: &Schema, used_names: &[&str]) -> Result<Self, ApiError> {
        let id = FieldId(self.next_field_id);
        let vectors = additions.vectors.iter().map(|(name, field)| {
            let lantern_api::VectorField { dimensions, metric, vector_type } = *field;
            (name, DeclaredField::Vector(VectorField { id, dimensions, metric, vector_type }))
        });
        let text = additions.text.iter().map(|(name, &lantern_api::TextField { language })| {
            let analyzer_version = AnalyzerVersion::V4;
            (name, DeclaredField::Text(TextField { id, language, analyzer_version }))
        });
        let mut schema = self.clone();
        for name in &additions.cancel_indexing {
            if schema.indexing.pending_fields.remove(name).is_some() {
                schema.drop_generation += 1;
                schema
                    .indexing
                    .replacement_generations
                    .insert(name.clone(), schema.drop_generation);
            }
        }
        for (name, field) in vectors.chain(text) {
            schema.declare_field(name, field, used_names.contains(&name.as_str()))?;
        }
        let pending_names = Vec::from_iter(schema.get_pending_fields().keys().map(String::as_str));
        schema.activate_fields(&pending_names).get_declarations().validate()?;
        Ok(schema)
    }

    fn declare_field(
        &mut self,
        name: &str,
        field: DeclaredField,
        is_used: bool,
    ) -> Result<(), ApiError> {
        let is_equal = |other: DeclaredField| field.with_id(other.get_id()) == other;
        let active_field = self.find_active_field(name);
        let latest_field = self.get_pending_fields().get(name).copied().or(active_field);
        if latest_field.is_some_and(is_equal) {
            return Ok(());
        }
        self.drop_generation += u64::from(is_used || latest_field.is_some());
        if latest_field.is_some() {
            self.indexing.pending_fields.remove(name);
            self.indexing.replacement_generations.insert(name.to_owned(), self.drop_generation);
        }
        match (active_field, field) {
            (Some(active_field), _) if is_equal(active_field) => return Ok(()),
            (None, _) | (Some(DeclaredField::Text(_)), DeclaredField::Text(_)) => {}
            _ => {
                let message = format!("field {name:?} is already declared with other settings");
                return Err(ApiError::new(ErrorCode::SchemaConflict, message));
            }
        }
        let field = field.with_id(FieldId(self.next_field_id));
        self.next_field_id += 1;
        if is_used {
            let field_ids = self.list_field_ids();
            self.indexing.index_generations.retain(|id, _| field_ids.contains(id));
            self.indexing.index_generations.insert(field.get_id(), self.drop_generation);
            self.indexing.pending_fields.insert(name.to_owned(), field);
        } else {
            self.insert_active_field(name, field);
        }
        Ok(())
    }

    /// Returns this schema with the pending declarations of `names` in force.
    pub fn activate_fields(&self, names: &[&str]) -> Self {
        let mut schema = self.clone();
        schema.drop_generation += 1;
        for &name in names {
            let Some(field) = schema.indexing.pending_fields.remove(name) else { continue };
            if let DeclaredField::Vector(_) = field {
                schema.indexing.conversion_generations.insert(name.into(), schema.drop_generation);
            }
            schema.insert_active_field(name, field);
        }
        schema
    }

    fn insert_active_field(&mut self, name: &str, field: DeclaredField) {
        match field {
            DeclaredField::Vector(field) => _ = self.vectors.insert(name.to_owned(), field),
            DeclaredField::Text(field) => _ = self.text.insert(name.to_owned(), field),
        }
    }

    pub fn find_active_field(&self, name: &str) -> Option<DeclaredField> {
        let vector_field = self.vectors.get(name).copied().map(DeclaredField::Vector);
        vector_field.or(self.text.get(name).copied().map(DeclaredField::Text))
    }

    pub fn get_pending_fields(&self) -> &BTreeMap<String, DeclaredField> {
        &self.indexing.pending_fields
    }

    /// Returns the text fields that builds index: the active ones, and then the pending ones.
    pub fn iterate_text_fields(&self) -> impl Iterator<Item = (&String, &TextField)> {
        let pending = self.get_pending_fields().iter().filter_map(|(name, field)| match field {
            DeclaredField::Text(field) => Some((name, field)),
            DeclaredField::Vector(_) => None,
        });
        self.text.iter().chain(pending)
    }

    /// Like [`Self::iterate_text_fields`].
    pub fn iterate_vector_fields(&self) -> impl Iterator<Item = (&String, &VectorField)> {
        let pending = self.get_pending_fields().iter().filter_map(|(name, field)| match field {
            DeclaredField::Vector(field) => Some((name, field)),
            DeclaredField::Text(_) => None,
        });
        self.vectors.iter().chain(pending)
    }

    /// Returns the ids of the active and the pending fields.
    pub fn list_field_ids(&self) -> Vec<FieldId> {
        let text_ids = self.iterate_text_fields().map(|(_, field)| field.id);
        text_ids.chain(self.iterate_vector_fields().map(|(_, field)| field.id)).collect()
    }

    /// Returns the first generation whose runs have the index of a field; 0 unless it was pending.
    pub fn get_index_generation(&self, field_id: FieldId) -> u64 {
        self.indexing.index_generations.get(&field_id).copied().unwrap_or(0)
    }

    /// Returns the first generation whose runs have the indexes of all active fields.
    pub fn get_active_index_generation(&self) -> u64 {
        let is_active = |id: &FieldId| {
            self.text.values().any(|field| field.id == *id)
                || self.vectors.values().any(|field| field.id == *id)
        };
        let newest = self.indexing.index_generations.iter().rfind(|(id, _)| is_active(id));
        newest.map_or(0, |(_, generation)| *generation)
    }

    /// Returns the vector fields that data from `generation` also holds as JSON.
    pub fn get_fields_converted_after(&self, generation: u64) -> Vec<&str> {
        let fields = self.indexing.conversion_generations.iter();
        fields.filter(|(_, other)| **other > generation).map(|(name, _)| name.as_str()).collect()
    }

    /// Returns whether a run from `generation` may have the index of a replaced or cancelled declaration.
    pub fn has_replacement_after(&self, generation: u64) -> bool {
        self.indexing.replacement_generations.values().any(|other| *other > generation)
    }

    /// Returns whether `path` has been dropped, or its declaration replaced, after `generation`.
    pub fn is_field_changed_after(&self, path: &str, generation: u64) -> bool {
        let dropped_names = self.get_fields_dropped_after(generation);
        self.indexing.replacement_generations.get(path) > Some(&generation)
            || dropped_names.iter().any(|name| is_path_in_field(path, name))
    }

    /// Returns the error for a query that needs the field `name` of this `kind` and finds none.
    pub fn report_missing_index(&self, name: &str, kind: &str) -> ApiError {
        match (self.get_pending_fields().get(name), kind) {
            (Some(DeclaredField::Text(_)), "text") | (Some(DeclaredField::Vector(_)), "vector") => {
                let message = format!(
                    "{kind} field {name:?} is being indexed; see indexing in the tenant's description"
                );
                ApiError::new(ErrorCode::Unavailable, message)
            }
            _ => ApiError::invalid_request(format!("{name:?} is not a declared {kind} field")),
        }
    }
}
