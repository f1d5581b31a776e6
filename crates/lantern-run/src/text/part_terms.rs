//! Reads whole posting lists of one text field, from a run or from a memory part.

use lantern_index::text::{Clause, CountedRows, FieldStatistics, PostingList, RowPosting, Term};
use lantern_scheduler::{MemoryAccount, Reservation};

use super::TextBlocks;
use crate::{FieldId, MemoryPart, PartData, QUERY_READ_OPTIONS, Run, RunError, TenantSchema};

pub enum PartTerms<'a> {
    Run(&'a Run, TextBlocks),
    Memory {
        part: &'a MemoryPart,
        schema: &'a TenantSchema,
        field_id: FieldId,
        clauses: Vec<Clause>,
        postings: Vec<RowPosting>,
        memory: Reservation,
    },
}

impl<'a> PartTerms<'a> {
    /// Prepares the reads of the distinct `terms`, and returns the statistics of `rows` too. The
    /// result is `None` for a run in which no row has the field.
    pub async fn open(
        part: &'a PartData,
        schema: &'a TenantSchema,
        field_id: FieldId,
        terms: &[Term],
        rows: CountedRows<'_>,
    ) -> Result<Option<(Self, FieldStatistics)>, RunError> {
        match part {
            PartData::Run(run) => {
                let blocks =
                    TextBlocks::read(run, field_id, terms.to_vec(), false, QUERY_READ_OPTIONS);
                let Some(blocks) = blocks.await? else { return Ok(None) };
                let statistics = blocks.compute_statistics(rows);
                Ok(Some((Self::Run(run, blocks), statistics)))
            }
            PartData::Memory(part) => {
                let columns = [part.load_text_columns(schema, field_id).await?];
                let clauses = Vec::from_iter(terms.iter().map(|&term| Clause {
                    field_index: 0,
                    term,
                    weight: 0.0,
                }));
                let mut memory = MemoryAccount::get_current().record_bytes(0);
                let postings = part.find_postings(&columns, &clauses, rows, &mut memory).await?;
                let statistics = columns[0].compute_statistics(rows);
                Ok(Some((
                    Self::Memory { part, schema, field_id, clauses, postings, memory },
                    statistics,
                )))
            }
        }
    }

    #[inline]
    pub fn get_length(&self, ordinal: u32) -> u32 {
        match self {
            Self::Run(_, blocks) => blocks.lengths.get_length(ordinal),
            Self::Memory { part, schema, field_id, .. } => {
                // `open` has analyzed the row.
                let text = part.get_rows()[ordinal as usize].get_analyzed_text(schema, *field_id);
                text.ok().flatten().map_or(0, |text| text.get_length())
            }
        }
    }

    /// Returns how many of the `rows` that [`Self::open`] got have `term`.
    pub fn count_postings(&self, term: Term, rows: CountedRows) -> Result<u32, RunError> {
        if let Self::Run(run, blocks) = self {
            let count = blocks.count_postings(term, rows);
            return count.map_err(|cause| run.report_corruption(cause));
        }
        let mut count = 0;
        self.visit_postings(term, |_, _, _| count += 1)?;
        Ok(count)
    }

    /// Calls `visit` with the ordinal, the frequency and the length of at least those rows.
    #[inline]
    pub fn visit_postings(
        &self,
        term: Term,
        mut visit: impl FnMut(u32, u32, u32),
    ) -> Result<(), RunError> {
        match self {
            Self::Run(run, blocks) => find_list(run, blocks, term)?
                .visit_postings(run.get_row_count(), |ordinal, frequency| {
                    visit(ordinal, frequency, blocks.lengths.get_length(ordinal))
                })
                .map_err(|cause| run.report_corruption(cause)),
            Self::Memory { clauses, postings, .. } => {
                (postings.iter().filter(|posting| clauses[posting.clause_index].term == term))
                    .for_each(|posting| visit(posting.ordinal, posting.frequency, posting.length));
                Ok(())
            }
        }
    }
}

fn find_list<'a>(
    run: &Run,
    blocks: &'a TextBlocks,
    term: Term,
) -> Result<PostingList<'a>, RunError> {
    let postings = blocks.find_postings(term).map_err(|cause| run.report_corruption(cause))?;
    Ok(postings.map(|postings| postings.list).unwrap_or_default())
}
