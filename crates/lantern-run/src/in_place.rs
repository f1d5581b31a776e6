//! Reads the values of a field that was declared after its rows were written.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_api::{Fields, InvalidRow, is_path_in_field, parse_json};
use lantern_cache::ReadOptions;
use lantern_index::attribute::Condition;
use lantern_index::codec::DecodeError;
use lantern_scheduler::yield_if_due;

use crate::row::{INVALID_JSON, remove_fields, split_fields};
use crate::{
    DeclaredField, FieldId, PartData, Row, RunError, TenantSchema, VectorField, attribute, text,
};

impl Row {
    /// Parses the top-level fields that `path` can lead through.
    pub fn parse_path_fields(&self, path: &str) -> Result<Fields, DecodeError> {
        (split_fields(&self.fields)?.into_iter().filter(|(name, _)| is_path_in_field(path, name)))
            .map(|(name, value)| {
                Ok((name.into(), parse_json(value.as_bytes()).map_err(|_| INVALID_JSON)?))
            })
            .collect()
    }

    /// Decodes the JSON value of `name`. Returns `None` if that is missing or invalid for `field`.
    pub(crate) fn derive_vector(&self, name: &str, field: &VectorField) -> Option<Bytes> {
        let (fields, mut vector) = (self.parse_path_fields(name).ok()?, Vec::new());
        field.get_declaration().append_vector(name, fields.get(name)?, &mut vector).ok()?;
        Some(vector.into())
    }

    /// Returns this row with its vectors of `derived_fields`, and without the JSON of `removed_names`.
    pub(crate) fn convert_vectors(
        &self,
        derived_fields: &[(&String, &VectorField)],
        removed_names: &[&str],
    ) -> Result<Self, DecodeError> {
        let mut vectors = self.vectors.clone();
        for (name, field) in derived_fields {
            vectors.extend(self.derive_vector(name, field).map(|vector| (field.id, vector)));
        }
        let fields = remove_fields(&self.fields, removed_names)?.unwrap_or(self.fields.clone());
        Ok(Self::new(self.id.clone(), self.version, fields, vectors))
    }

    /// Returns why the pending `field` cannot index this row's value, if it cannot.
    pub fn find_invalid_value(&self, name: &str, field: &DeclaredField) -> Option<InvalidRow> {
        let fields = self.parse_path_fields(name).ok()?;
        let error = match field {
            DeclaredField::Text(field) => field.check_value(name, &fields).err()?,
            DeclaredField::Vector(field) => {
                field.get_declaration().decode_vector(name, fields.get(name)?).err()?
            }
        };
        Some(InvalidRow { id: self.id.to_string(), message: error.message })
    }
}

impl PartData {
    /// Returns whether this is a run from before the field's pending declaration.
    pub fn lacks_index(&self, schema: &TenantSchema, field_id: FieldId) -> bool {
        let generation = self.get_run().map(|run| run.get_reference().drop_generation);
        generation.is_some_and(|generation| generation < schema.get_index_generation(field_id))
    }

    /// Returns the vector fields whose values this part holds only as JSON.
    pub(crate) fn list_derived_vector_fields<'a>(
        &self,
        schema: &'a TenantSchema,
    ) -> Vec<(&'a String, &'a VectorField)> {
        let is_derived = |(name, field): &(&String, &VectorField)| match self {
            Self::Memory(_) => !schema.vectors.contains_key(*name),
            Self::Run(_) => self.lacks_index(schema, field.id),
        };
        schema.iterate_vector_fields().filter(is_derived).collect()
    }

    /// Divides `ordinals` into batches whose rows can be in memory together.
    pub(crate) async fn split_into_batches<'a>(
        &self,
        ordinals: &'a [u32],
        options: ReadOptions,
    ) -> Result<Vec<&'a [u32]>, RunError> {
        match self {
            Self::Memory(_) => Ok(vec![ordinals]),
            Self::Run(run) => run.split_into_batches(ordinals, options).await,
        }
    }

    /// Returns up to `limit` rows outside `dead_rows` whose value the pending `field` cannot index.
    /// It reads only the rows that have the path and are missing from the field's index.
    #[lantern_runtime::boxed_future]
    pub async fn find_invalid_rows(
        &self,
        schema: &TenantSchema,
        (name, field): (&str, &DeclaredField),
        dead_rows: &FixedBitSet,
        limit: usize,
        options: ReadOptions,
    ) -> Result<Vec<InvalidRow>, RunError> {
        if dead_rows.is_full() {
            return Ok(Vec::new());
        }
        let conditions = [Condition::for_presence()];
        let mut candidates = attribute::find_rows(self, schema, name, &conditions, options).await?;
        candidates.difference_with(dead_rows);
        candidates.difference_with(&match field {
            DeclaredField::Text(field) => text::find_indexed_rows(self, field.id, options).await?,
            DeclaredField::Vector(field) => {
                attribute::find_rows_with_vector(self, field.id, options).await?
            }
        });
        let ordinals: Vec<u32> = candidates.ones().map(|ordinal| ordinal as u32).collect();
        let mut invalid_rows = Vec::new();
        for batch in self.split_into_batches(&ordinals, options).await? {
            for row in self.get_rows(schema, batch, &[], options).await? {
                invalid_rows.extend(row.find_invalid_value(name, field));
                if invalid_rows.len() == limit {
                    return Ok(invalid_rows);
                }
                yield_if_due().await;
            }
        }
        Ok(invalid_rows)
    }
}
