//! The positional form of a schema, which log records, histories and older snapshot states have. One
//! that never indexed a field in place has that of write version 2. The tagged form is derived.

use lantern_api::{Metric, VectorType};
use lantern_index::text::AnalyzerVersion;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{IndexingState, TenantSchema, VectorField};

/// Is set in the stored `next_field_id` if an [`IndexingState`] follows the other fields.
const INDEXING_STATE_BIT: u32 = 1 << 31;

/// The positional form of a vector field ends with an index into this list. The entries for f32 have
/// the variant indexes of [`Metric`], which releases without vector types stored there.
const VECTOR_FORMATS: [(Metric, VectorType); 6] = [
    (Metric::Cosine, VectorType::F32),
    (Metric::Dot, VectorType::F32),
    (Metric::Euclidean, VectorType::F32),
    (Metric::Cosine, VectorType::F16),
    (Metric::Dot, VectorType::F16),
    (Metric::Euclidean, VectorType::F16),
];

impl TenantSchema {
    /// Returns whether nodes of write version 2 cannot decode this schema.
    pub fn has_extended_encoding(&self) -> bool {
        self.indexing != IndexingState::default()
            || self.text.values().any(|field| field.allows_arrays())
    }

    /// Returns whether nodes of write version 3 cannot decode this schema.
    pub fn has_analyzer_4(&self) -> bool {
        self.iterate_text_fields().any(|(_, field)| field.analyzer_version >= AnalyzerVersion::V4)
    }

    /// Returns whether nodes of write version 4 cannot decode this schema.
    pub fn has_f16_field(&self) -> bool {
        self.iterate_vector_fields().any(|(_, field)| field.vector_type == VectorType::F16)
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

impl Serialize for TenantSchema {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // The inherent function is the derived one.
            return Self::serialize(self, serializer);
        }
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
            false => (fields,).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for TenantSchema {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(2, SchemaVisitor),
        }
    }
}

struct SchemaVisitor;

impl<'de> Visitor<'de> for SchemaVisitor {
    type Value = TenantSchema;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a schema")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<TenantSchema, A::Error> {
        let mut schema = TenantSchema::default();
        (
            schema.vectors,
            schema.text,
            schema.next_field_id,
            schema.drop_generation,
            schema.dropped_fields,
            schema.settings,
            schema.restore_generation,
        ) = elements.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        if schema.next_field_id & INDEXING_STATE_BIT != 0 {
            schema.next_field_id ^= INDEXING_STATE_BIT;
            schema.indexing =
                elements.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self))?;
        }
        Ok(schema)
    }
}
