//! The `$match` filter: intersects the postings of its words, without scoring them.

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_api::{ApiError, MatchMode};
use lantern_index::text::{Clause, CountedRows, QueryWord, Term};
use lantern_run::text::TextBlocks;
use lantern_run::{FieldId, PartData, QUERY_READ_OPTIONS, RunError, TenantSchema};
use lantern_scheduler::{MemoryAccount, yield_if_due};

use super::filter::FilterScope;
use super::get_text_field;
use crate::row_set::RowSet;

/// Returns the rows that a search of `path` for `query` finds under [`MatchMode::All`].
pub(super) async fn find_text_matches<'a>(
    scope: &FilterScope<'_, 'a>,
    path: &str,
    query: &str,
) -> Result<RowSet<'a>, ApiError> {
    let schema = scope.get_schema();
    let field = get_text_field(schema, path).map_err(|error| error.with_location("$match"))?;
    let words = field.get_analyzer().analyze_query(query, MatchMode::All);
    let (optional_words, words): (Vec<_>, Vec<_>) =
        words.into_iter().partition(QueryWord::is_optional);
    let mut words: Vec<Vec<Term>> = words.into_iter().map(|word| word.terms).collect();
    if words.is_empty() && !optional_words.is_empty() {
        words.push(optional_words.into_iter().flat_map(|word| word.terms).collect());
    }
    words.sort_unstable();
    words.dedup();
    if words.is_empty() {
        return RowSet::create_empty(scope.parts, scope.budget);
    }
    let parts = scope.parts.iter();
    let evaluations = parts.map(|part| intersect_words(part.get_data(), schema, field.id, &words));
    RowSet::new(try_join_all(evaluations).await?, scope.budget)
}

/// Returns the rows of `part` that have at least one term of each of `words`.
async fn intersect_words(
    part: &PartData,
    schema: &TenantSchema,
    field_id: FieldId,
    words: &[Vec<Term>],
) -> Result<FixedBitSet, RunError> {
    let mut word_rows = FixedBitSet::with_capacity(part.get_summary().row_count as usize);
    let mut rows = word_rows.clone();
    rows.insert_range(..);
    let blocks = match part.get_run() {
        Some(run) => {
            TextBlocks::read(run, field_id, words.concat(), false, QUERY_READ_OPTIONS).await?
        }
        None => None,
    };
    for terms in words {
        word_rows.clear();
        match (part, &blocks) {
            (PartData::Run(_), None) => {}
            (PartData::Run(run), Some(blocks)) => {
                let insert_term = |&term: &Term| match blocks.find_postings(term)? {
                    Some(postings) => postings.list.insert_into(&mut word_rows),
                    None => Ok(()),
                };
                terms
                    .iter()
                    .try_for_each(insert_term)
                    .map_err(|cause| run.report_corruption(cause))?;
            }
            (PartData::Memory(part), _) => {
                let columns = [part.load_text_columns(schema, field_id).await?];
                let create_clause = |&term| Clause { field_index: 0, term, weight: 0.0 };
                let clauses: Vec<_> = terms.iter().map(create_clause).collect();
                let mut memory = MemoryAccount::get_current().record_bytes(0);
                let postings =
                    part.find_postings(&columns, &clauses, CountedRows::All, &mut memory);
                word_rows.extend(postings.await?.iter().map(|posting| posting.ordinal as usize));
            }
        }
        rows.intersect_with(&word_rows);
        yield_if_due().await;
    }
    Ok(rows)
}
