//! The schema as the releases up to 0.4 know it, and its positional form. These types never change.
//!
//! They have the names of today's fields and variants, so the tagged encoding converts in both
//! directions, and a new field of [`TenantSchema`] needs no code here.

use std::collections::BTreeMap;

use lantern_api::Language;
use lantern_encoding::{Encoding, MalformedValue};
use lantern_index::text::AnalyzerVersion;
use serde::de::{DeserializeOwned, Error, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{FieldId, TenantSchema};

/// Is set in the positional `next_field_id` if an [`IndexingState`] follows the other fields.
const INDEXING_STATE_BIT: u32 = 1 << 31;

/// The positional form of a vector field ends with an index into this list.
const VECTOR_FORMATS: [(Metric, VectorType); 6] = [
    (Metric::Cosine, VectorType::F32),
    (Metric::Dot, VectorType::F32),
    (Metric::Euclidean, VectorType::F32),
    (Metric::Cosine, VectorType::F16),
    (Metric::Dot, VectorType::F16),
    (Metric::Euclidean, VectorType::F16),
];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Metric {
    Cosine,
    Dot,
    Euclidean,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum VectorType {
    #[default]
    F32,
    F16,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
struct VectorField {
    id: FieldId,
    dimensions: usize,
    metric: Metric,
    #[serde(default)]
    vector_type: VectorType,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct TextField {
    id: FieldId,
    language: Language,
    analyzer_version: AnalyzerVersion,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum DeclaredField {
    Vector(VectorField),
    Text(TextField),
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct IndexingState {
    pending_fields: BTreeMap<String, DeclaredField>,
    index_generations: BTreeMap<FieldId, u64>,
    conversion_generations: BTreeMap<String, u64>,
    replacement_generations: BTreeMap<String, u64>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum SettingKey {
    CommitsPerSecond,
    QueriesPerSecond,
    LogicalBytes,
    RetentionSeconds,
    PurgePosition,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LegacySchema {
    vectors: BTreeMap<String, VectorField>,
    text: BTreeMap<String, TextField>,
    next_field_id: u32,
    drop_generation: u64,
    dropped_fields: BTreeMap<String, u64>,
    settings: BTreeMap<SettingKey, (Option<u64>, u64)>,
    restore_generation: u64,
    indexing: IndexingState,
}

fn convert_value<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, MalformedValue> {
    Encoding::Tagged.decode_value(&Encoding::Tagged.encode_value(&[], value, &[]))
}

pub(super) fn read_element<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    elements: &mut A,
) -> Result<T, A::Error> {
    elements.next_element()?.ok_or_else(|| A::Error::custom("the schema is truncated"))
}

impl LegacySchema {
    /// Returns `None` if the result would lack a part of `schema`.
    pub fn from_schema(schema: &TenantSchema) -> Option<Self> {
        convert_value(schema).ok().filter(|legacy: &Self| legacy.to_schema() == *schema)
    }

    pub fn to_schema(&self) -> TenantSchema {
        convert_value(self).expect("every new field of TenantSchema must have #[serde(default)]")
    }

    pub fn serialize_positional<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_indexing_state = self.indexing != IndexingState::default();
        let fields = (
            &self.vectors,
            &self.text,
            self.next_field_id | if has_indexing_state { INDEXING_STATE_BIT } else { 0 },
            self.drop_generation,
            &self.dropped_fields,
            &self.settings,
            self.restore_generation,
        );
        match has_indexing_state {
            true => (fields, &self.indexing).serialize(serializer),
            false => fields.serialize(serializer),
        }
    }

    /// Reads the `elements` that follow `vector_count`, which is the first value of the positional form.
    pub fn read_positional<'de, A: SeqAccess<'de>>(
        vector_count: u32,
        mut elements: A,
    ) -> Result<Self, A::Error> {
        let mut schema = Self::default();
        for _ in 0..vector_count {
            let (name, field) = read_element(&mut elements)?;
            schema.vectors.insert(name, field);
        }
        (
            schema.text,
            schema.next_field_id,
            schema.drop_generation,
            schema.dropped_fields,
            schema.settings,
            schema.restore_generation,
        ) = read_element(&mut elements)?;
        if schema.next_field_id & INDEXING_STATE_BIT != 0 {
            schema.next_field_id ^= INDEXING_STATE_BIT;
            schema.indexing = read_element(&mut elements)?;
        }
        Ok(schema)
    }
}

impl Serialize for VectorField {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // The inherent function is the derived one.
            return Self::serialize(self, serializer);
        }
        let format_index = (VECTOR_FORMATS.iter())
            .position(|format| *format == (self.metric, self.vector_type))
            .expect("VECTOR_FORMATS has every metric with every type");
        (self.id, self.dimensions, format_index).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for VectorField {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (id, dimensions, format_index): (_, _, usize) = Deserialize::deserialize(deserializer)?;
        let &(metric, vector_type) = (VECTOR_FORMATS.get(format_index))
            .ok_or_else(|| D::Error::custom("unknown metric or type of a vector field"))?;
        Ok(Self { id, dimensions, metric, vector_type })
    }
}

/// The positional form of a schema in Lantern 0.1, whose text fields have no analyzer version.
#[derive(Deserialize)]
pub struct TenantSchemaV1 {
    vectors: BTreeMap<String, VectorField>,
    text: BTreeMap<String, (FieldId, Language)>,
    next_field_id: u32,
    drop_generation: u64,
    dropped_fields: BTreeMap<String, u64>,
}

impl From<TenantSchemaV1> for TenantSchema {
    fn from(schema: TenantSchemaV1) -> Self {
        let TenantSchemaV1 { vectors, text, next_field_id, drop_generation, dropped_fields } =
            schema;
        let text = text.into_iter().map(|(name, (id, language))| {
            (name, TextField { id, language, analyzer_version: AnalyzerVersion::V1 })
        });
        LegacySchema {
            vectors,
            text: text.collect(),
            next_field_id,
            drop_generation,
            dropped_fields,
            ..LegacySchema::default()
        }
        .to_schema()
    }
}
