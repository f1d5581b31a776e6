//! Finds the postings of terms among the rows of a memory part.

use std::sync::Arc;

use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch, prefetch_line};
use lantern_index::text::{Clause, CountedRows, OccurrenceIndexBuilder, RowPosting, TextColumns};
use lantern_scheduler::{Reservation, yield_after_steps, yield_if_due};
use lantern_threshold::Threshold;

use crate::{FieldId, MemoryPart, RunError, TenantSchema};

/// The clauses whose rows are loaded together, so that their cache misses overlap.
const CLAUSE_BATCH_SIZE: Threshold = Threshold::new(4, 1..=2);

/// The index of a part costs as much as 30 searches without it. A smaller part is merged too soon.
const MIN_INDEXED_ROW_COUNT: Threshold = Threshold::new(512, 2..=8);

/// A posting, and its score while those of a row are summed.
const POSTING_BYTES: usize = 2 * size_of::<RowPosting>();

/// Fewer postings of one part are not worth a reservation.
const MAX_UNRESERVED_POSTING_COUNT: usize = 1024;

/// This many postings take 3 KiB.
const MAX_INITIAL_CAPACITY: usize = 128;

impl MemoryPart {
    /// Returns the columns of a text field. The first call analyzes the rows and builds them.
    pub async fn load_text_columns(
        &self,
        schema: &TenantSchema,
        field_id: FieldId,
    ) -> Result<Arc<TextColumns>, RunError> {
        if let Some(columns) = self.field_caches.text.find_value(field_id) {
            return Ok(columns);
        }
        let _guard = self.field_caches.text.build_lock.lock().await;
        if let Some(columns) = self.field_caches.text.find_value(field_id) {
            return Ok(columns);
        }
        let mut texts = Vec::with_capacity(self.get_rows().len());
        let batches = self.get_rows().chunks(ROW_PREFETCH_DISTANCE);
        for (first_ordinal, rows) in (0..).step_by(ROW_PREFETCH_DISTANCE).zip(batches) {
            rows.iter().for_each(|row| prefetch(&row.text_cache));
            rows.iter().for_each(|row| row.prefetch_unanalyzed_fields());
            for (ordinal, row) in (first_ordinal..).zip(rows) {
                texts.extend(row.get_analyzed_text(schema, field_id)?.map(|text| (ordinal, text)));
                yield_after_steps().await;
            }
            yield_if_due().await;
        }
        let mut index = None;
        if MIN_INDEXED_ROW_COUNT.is_reached_by(texts.len()) {
            let mut builder = OccurrenceIndexBuilder::new(&texts);
            while builder.run_step() {
                yield_if_due().await;
            }
            index = Some(builder.finish());
        }
        Ok(self.field_caches.text.insert_value(field_id, TextColumns::new(&texts, index)))
    }

    /// Returns the postings of `clauses` in `counted_rows`, those of each clause by ordinal.
    /// `fields` has the columns of each field that the clauses refer to. `memory` grows by
    /// the size of the result.
    pub async fn find_postings(
        &self,
        fields: &[Arc<TextColumns>],
        clauses: &[Clause],
        counted_rows: CountedRows<'_>,
        memory: &mut Reservation,
    ) -> Result<Vec<RowPosting>, RunError> {
        let capacity = self.get_rows().len().min(MAX_INITIAL_CAPACITY);
        let (mut postings, mut candidates) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let initial_bytes = memory.get_bytes() as usize;
        let batch_size = CLAUSE_BATCH_SIZE.get_limit_for(clauses.len());
        for start in (0..clauses.len()).step_by(batch_size) {
            let batch = (start..).zip(&clauses[start..]).take(batch_size);
            for (_, clause) in batch.clone() {
                fields[clause.field_index].prefetch_term(clause.term);
            }
            for (clause_index, clause) in batch {
                let columns = &fields[clause.field_index];
                columns.append_indexed_postings(
                    clause.term,
                    clause_index,
                    counted_rows,
                    &mut postings,
                );
                columns.visit_candidates(clause.term, |row| {
                    prefetch_line(row);
                    candidates.push((clause_index, row));
                });
            }
            candidates.retain(|(_, row)| counted_rows.contains_row(row.ordinal));
            candidates.iter().for_each(|(index, row)| row.prefetch_term(clauses[*index].term));
            let posting_count =
                (postings.len() + candidates.len()).saturating_sub(MAX_UNRESERVED_POSTING_COUNT);
            (memory.grow_to(initial_bytes + posting_count * POSTING_BYTES))
                .map_err(|error| RunError::MemoryRefused(error.into()))?;
            postings.reserve(candidates.len());
            postings.extend(
                candidates
                    .drain(..)
                    .filter_map(|(index, row)| row.find_posting(clauses[index].term, index)),
            );
            if start > 0 {
                yield_if_due().await;
            }
        }
        Ok(postings)
    }
}
