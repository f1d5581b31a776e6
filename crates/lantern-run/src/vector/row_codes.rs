//! The vector codes of the rows in memory.

use std::sync::{Arc, OnceLock};

use lantern_index::prefetch::prefetch;
use lantern_index::vector::{CHUNK_VECTOR_COUNT, CoarseList, FineFormat, Quantizer, RowCode};
use lantern_scheduler::yield_if_due;
use smallvec::SmallVec;

use crate::{FieldId, MemoryPart, Row, TenantSchema, VectorField};

/// The codes of a row's vectors, computed when a search first needs them. They are an eighth of
/// the size, and a scan of rows in memory is bound by memory bandwidth.
#[derive(Debug, Default)]
pub struct RowCache(OnceLock<SmallVec<[(FieldId, RowCode); 1]>>);

impl Row {
    /// Returns the code of the row's vector, or `None` if it lacks the field.
    #[inline]
    pub fn get_vector_code(&self, schema: &TenantSchema, field_id: FieldId) -> Option<&RowCode> {
        let encode_field = |field: &VectorField| {
            let vector = self.get_vector(field.id)?;
            prefetch::<[u8]>(vector);
            Some((field.id, RowCode::new(field.metric, vector)))
        };
        let codes = self
            .vector_cache
            .0
            .get_or_init(|| schema.vectors.values().filter_map(encode_field).collect());
        codes.iter().find(|(id, _)| *id == field_id).map(|(_, code)| code)
    }
}

impl MemoryPart {
    /// Returns the sign codes of a vector field of all rows, as one list. The first call builds them.
    pub async fn load_coarse_codes(
        &self,
        schema: &TenantSchema,
        field: &VectorField,
    ) -> Arc<CoarseList> {
        let field_id = field.id;
        if let Some(codes) = self.field_caches.coarse_codes.find_value(field_id) {
            return codes;
        }
        let mut blocks = Vec::new();
        for (start, rows) in
            (0..).step_by(CHUNK_VECTOR_COUNT).zip(self.get_rows().chunks(CHUNK_VECTOR_COUNT))
        {
            rows.iter().for_each(|row| prefetch(&row.vector_cache));
            let codes: Vec<_> = ((start..).zip(rows))
                .filter_map(|(ordinal, row)| {
                    Some((ordinal, row.get_vector_code(schema, field_id)?))
                })
                .collect();
            blocks.extend(RowCode::encode_coarse_block(&codes));
            yield_if_due().await;
        }
        let quantizer = Quantizer::for_row_codes(field.metric, field.dimensions);
        // A row owns its fine code, so that needs no address.
        let codes = CoarseList::decode(&quantizer, FineFormat::FourBits, 0, &blocks, |_, _| 0);
        self.field_caches.coarse_codes.insert_value(field_id, codes.expect("the blocks are new"))
    }
}
