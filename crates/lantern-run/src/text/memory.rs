//! Finds the postings of terms among the rows of a memory part.

use std::sync::Arc;

use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch};
use lantern_index::text::{Clause, CountedRows, RowPosting, TextColumns};
use lantern_scheduler::{Reservation, yield_if_due};
use lantern_threshold::Threshold;

use crate::{FieldId, MemoryPart, RunError, TenantSchema};

/// The clauses whose rows are loaded together, so that their cache misses overlap.
const CLAUSE_BATCH_SIZE: Threshold = Threshold::new(4, 1..=2);

/// A posting, and its score while those of a row are summed.
const POSTING_BYTES: usize = 2 * size_of::<RowPosting>();

/// Fewer postings of one part are not worth a reservation.
const MAX_UNRESERVED_POSTING_COUNT: usize = 1024;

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
        let rows = self.get_rows();
        let mut texts = Vec::new();
        for (ordinal, row) in rows.iter().enumerate() {
            rows.get(ordinal + ROW_PREFETCH_DISTANCE).inspect(|row| prefetch(&row.text_cache));
            texts.extend(
                row.get_analyzed_text(schema, field_id)?.map(|text| (ordinal as u32, text)),
            );
            if ordinal % 32 == 31 {
                yield_if_due().await;
            }
        }
        Ok(self.field_caches.text.insert_value(field_id, TextColumns::new(&texts)))
    }

    /// Returns the postings of `clauses` in `counted_rows`, by clause and then by ordinal.
    /// `fields` has the id and the columns of each field that the clauses refer to. `memory` grows by
    /// the size of the result.
    pub async fn find_postings(
        &self,
        schema: &TenantSchema,
        fields: &[(FieldId, Arc<TextColumns>)],
        clauses: &[Clause],
        counted_rows: CountedRows<'_>,
        memory: &mut Reservation,
    ) -> Result<Vec<RowPosting>, RunError> {
        let (rows, mut postings, mut candidates) = (self.get_rows(), Vec::new(), Vec::new());
        let initial_bytes = memory.get_bytes() as usize;
        let batch_size = CLAUSE_BATCH_SIZE.get_limit_for(clauses.len());
        for start in (0..clauses.len()).step_by(batch_size) {
            for (clause_index, clause) in (start..).zip(&clauses[start..]).take(batch_size) {
                fields[clause.field_index].1.visit_candidates(clause.term, |ordinal| {
                    if counted_rows.contains_row(ordinal) {
                        prefetch(&rows[ordinal as usize].text_cache);
                        candidates.push((clause_index, ordinal, None));
                    }
                });
            }
            for (clause_index, ordinal, text) in &mut candidates {
                let Clause { field_index, term, .. } = clauses[*clause_index];
                *text = rows[*ordinal as usize].get_analyzed_text(schema, fields[field_index].0)?;
                text.inspect(|text| text.prefetch_term(term));
            }
            let posting_count =
                (postings.len() + candidates.len()).saturating_sub(MAX_UNRESERVED_POSTING_COUNT);
            (memory.grow_to(initial_bytes + posting_count * POSTING_BYTES))
                .map_err(|error| RunError::MemoryRefused(error.into()))?;
            postings.reserve(candidates.len());
            postings.extend(candidates.drain(..).filter_map(|(clause_index, ordinal, text)| {
                let frequency = text?.get_positions(clauses[clause_index].term).len() as u32;
                let length = text?.get_length();
                (frequency > 0).then_some(RowPosting { clause_index, ordinal, frequency, length })
            }));
            if start > 0 {
                yield_if_due().await;
            }
        }
        Ok(postings)
    }
}
