//! Scans the codes of the rows of one memory part.

use fixedbitset::FixedBitSet;
use lantern_index::prefetch::prefetch;
use lantern_index::vector::{
    Candidate, CoarseBatch, ListQuery, Quantizer, QueryVector, RunQuery, Shortlist,
};
use lantern_run::{FieldId, MemoryPart, RunError, TenantSchema, VectorField};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::codes::BATCH_CHUNK_COUNT;

/// A smaller part is merged too soon to repay the building of its coarse blocks.
const MIN_COARSE_SCAN_ROW_COUNT: Threshold = Threshold::new(32, 1..=4);

/// One query vector, prepared for all memory parts.
pub(super) struct MemoryScan<'a> {
    schema: &'a TenantSchema,
    field_id: FieldId,
    quantizer: Quantizer,
    query: ListQuery,
}

impl<'a> MemoryScan<'a> {
    pub fn new(schema: &'a TenantSchema, field: &VectorField, query: &QueryVector) -> Self {
        let quantizer = Quantizer::for_row_codes(field.metric, field.dimensions);
        let query = RunQuery::new(&quantizer, query).prepare_list(0);
        Self { schema, field_id: field.id, quantizer, query }
    }

    /// Offers the `allowed` rows of `part` to `shortlist`, with the other fields of `template`.
    pub async fn scan_part(
        &self,
        part: &MemoryPart,
        allowed: &FixedBitSet,
        template: Candidate,
        shortlist: &mut Shortlist,
    ) -> Result<(), RunError> {
        if !MIN_COARSE_SCAN_ROW_COUNT.is_reached_by(part.get_rows().len()) {
            let ordinals = allowed.ones().map(|ordinal| ordinal as u32).collect::<Vec<_>>();
            self.refine_rows(part, &ordinals, template, shortlist);
            return Ok(());
        }
        let blocks = part.load_coarse_blocks(self.schema, self.field_id).await;
        for blocks in blocks.chunks(BATCH_CHUNK_COUNT.get_limit_for(blocks.len())) {
            let batch = CoarseBatch::decode(blocks, &self.quantizer, allowed)
                .map_err(RunError::from_memory_corruption)?;
            let mut queue = batch.find_matches(&|_| &self.query, shortlist);
            while let Some(matches) = queue.take_best_matches(shortlist) {
                let ordinals: Vec<u32> = matches.iter().map(|vector| vector.ordinal).collect();
                self.refine_rows(part, &ordinals, template, shortlist);
            }
            yield_if_due().await;
        }
        Ok(())
    }

    /// Offers the rows `ordinals` with the estimates from their fine codes.
    fn refine_rows(
        &self,
        part: &MemoryPart,
        ordinals: &[u32],
        template: Candidate,
        shortlist: &mut Shortlist,
    ) {
        let get_row = |ordinal: u32| &part.get_rows()[ordinal as usize];
        ordinals.iter().for_each(|&ordinal| prefetch(&get_row(ordinal).vector_cache));
        let mut codes = Vec::with_capacity(ordinals.len());
        codes.extend(ordinals.iter().filter_map(|&ordinal| {
            Some((ordinal, get_row(ordinal).get_vector_code(self.schema, self.field_id)?))
        }));
        self.query.scan_row_codes(&codes, template, shortlist);
    }
}
