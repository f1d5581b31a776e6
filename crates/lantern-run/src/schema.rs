//! A tenant's schema as the storage engine sees it.

mod encoding;
mod legacy;
mod pending;

use std::collections::BTreeMap;

use lantern_api::{
    ApiError, Fields, Language, Metric, Schema, SettingKey, VectorType, is_path_in_field,
    visit_text_values,
};
use lantern_index::text::{Analyzer, AnalyzerVersion};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::pending::IndexingState;
pub use self::{legacy::TenantSchemaV1, pending::DeclaredField};

/// Identifies one declaration of a vector or text field. It is never reused, so a field that is
/// dropped and declared again does not see its old index data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FieldId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorField {
    pub id: FieldId,
    pub dimensions: usize,
    pub metric: Metric,
    #[serde(default, skip_serializing_if = "VectorType::is_f32")]
    pub vector_type: VectorType,
}

impl VectorField {
    pub fn get_declaration(&self) -> lantern_api::VectorField {
        let Self { dimensions, metric, vector_type, .. } = *self;
        lantern_api::VectorField { dimensions, metric, vector_type }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextField {
    pub id: FieldId,
    pub language: Language,
    /// The latest version when the field was declared. All its rows and queries use this one.
    pub analyzer_version: AnalyzerVersion,
}

impl TextField {
    pub fn get_analyzer(&self) -> Analyzer {
        Analyzer::new(self.language, self.analyzer_version)
    }

    pub fn get_declaration(&self) -> lantern_api::TextField {
        lantern_api::TextField { language: self.language }
    }

    /// Nodes that know only the earlier analyzers would leave an array out of the index.
    pub(crate) fn allows_arrays(&self) -> bool {
        self.analyzer_version >= AnalyzerVersion::V3
    }

    /// Rejects the value at `path` in `fields` if this field cannot index it.
    pub fn check_value(&self, path: &str, fields: &Fields) -> Result<(), ApiError> {
        if !self.allows_arrays() && fields.get(path).is_some_and(Value::is_array) {
            return Err(ApiError::invalid_request(format!(
                "text field {path:?}: an array needs analyzer version 3; declare the field again"
            )));
        }
        visit_text_values(path, fields, &mut |_| ())
    }
}

/// The declared fields by name, the names that have been dropped, and the settings.
///
/// Each drop starts a new *drop generation*. A run remembers the generation it was built in, and
/// the fields dropped since then are masked in it. So a drop rewrites no run. A change of the
/// settings starts a generation too, by which a late copy of its request is recognized.
///
/// `schema/encoding.rs` says how to add a field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TenantSchema {
    pub vectors: BTreeMap<String, VectorField>,
    pub text: BTreeMap<String, TextField>,
    next_field_id: u32,
    drop_generation: u64,
    /// The generation that the latest drop of each name started.
    dropped_fields: BTreeMap<String, u64>,
    /// The value of each setting that was ever changed, and the generation that this started.
    settings: BTreeMap<SettingKey, (Option<u64>, u64)>,
    /// The generation that the last restore of this incarnation started.
    restore_generation: u64,
    indexing: IndexingState,
    /// The cluster's write version at the last change, from version 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    write_version: Option<u8>,
}

impl TenantSchema {
    /// Returns this schema after the top-level field `name`, declared or not, has been dropped.
    pub fn drop_field(&self, name: &str) -> Self {
        let mut schema = self.clone();
        schema.vectors.remove(name);
        schema.text.retain(|path, _| !is_path_in_field(path, name));
        schema.indexing.remove_field(name);
        schema.drop_generation += 1;
        schema.dropped_fields.insert(name.to_owned(), schema.drop_generation);
        schema
    }

    /// Returns a schema with the fields of `source`, whose runs stay valid, and with these settings.
    pub fn restore_fields(&self, source: &Self, is_new_incarnation: bool) -> Self {
        let drop_generation = self.drop_generation.max(source.drop_generation) + 1;
        Self {
            next_field_id: self.next_field_id.max(source.next_field_id),
            drop_generation,
            settings: self.settings.clone(),
            write_version: self.write_version.max(source.write_version),
            restore_generation: if is_new_incarnation { 0 } else { drop_generation },
            ..source.clone()
        }
    }

    /// Returns whether a restore has undone every change of the fields that began in `generation`.
    pub fn is_restored_after(&self, generation: u64) -> bool {
        self.restore_generation > generation
    }

    /// Returns this schema as restored from a backup, in `min_generation` or a later one.
    pub fn start_restore_generation(&self, min_generation: u64) -> Self {
        let drop_generation = min_generation.max(self.drop_generation + 1);
        Self { drop_generation, restore_generation: drop_generation, ..self.clone() }
    }

    /// Gives a new tenant a setting, without starting a generation.
    pub fn initialize_setting(&mut self, key: SettingKey, value: u64) {
        self.settings.insert(key, (Some(value), 0));
    }

    pub fn get_retention_ms(&self) -> u64 {
        self.get_setting(SettingKey::RetentionSeconds).unwrap_or(0).saturating_mul(1000)
    }

    /// Returns `None` if the setting has its default.
    pub fn get_setting(&self, key: SettingKey) -> Option<u64> {
        self.settings.get(&key)?.0
    }

    /// Returns this schema with those of `changes` whose setting has not been changed after
    /// `generation`, or `None` if there are no such changes.
    pub fn change_settings(
        &self,
        changes: &[(SettingKey, Option<u64>)],
        generation: u64,
    ) -> Option<Self> {
        let mut schema = self.clone();
        schema.drop_generation += 1;
        for &(key, value) in changes {
            if self.settings.get(&key).is_none_or(|(_, latest)| *latest <= generation) {
                schema.settings.insert(key, (value, schema.drop_generation));
            }
        }
        (schema.settings != self.settings).then_some(schema)
    }

    /// Returns an estimate of the heap memory.
    pub fn get_memory_bytes(&self) -> usize {
        let names = self.vectors.keys().chain(self.text.keys()).chain(self.dropped_fields.keys());
        names.map(|name| name.len() + 2 * size_of::<(String, VectorField)>()).sum()
    }

    pub fn is_declared(&self, name: &str) -> bool {
        self.vectors.contains_key(name) || self.text.contains_key(name)
    }

    /// Returns the schema as clients see it.
    pub fn get_declarations(&self) -> Schema {
        let vectors =
            self.vectors.iter().map(|(name, field)| (name.clone(), field.get_declaration()));
        let text = self.text.iter().map(|(name, field)| (name.clone(), field.get_declaration()));
        Schema { vectors: vectors.collect(), text: text.collect(), ..Schema::default() }
    }

    pub fn get_drop_generation(&self) -> u64 {
        self.drop_generation
    }

    /// Returns the names, in sorted order, that are masked in data from `generation`.
    pub fn get_fields_dropped_after(&self, generation: u64) -> Vec<&str> {
        if generation >= self.drop_generation {
            return Vec::new();
        }
        let fields = self.dropped_fields.iter().filter(|(_, dropped)| **dropped > generation);
        fields.map(|(name, _)| name.as_str()).collect()
    }
}
