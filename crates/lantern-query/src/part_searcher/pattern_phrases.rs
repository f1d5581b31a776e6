//! Finds the best rows that have a phrase with `prefix` or `fuzzy`.
//!
//! The words of a pattern have no positions, so only a row's text can show that it has the phrase.
//! The rows that have all of its words are read in rank order, until enough of them have matched.
//! That usually ends soon. If many rows lack the phrase, the positions of the words without patterns
//! remove the candidates in which those words are not adjacent, at a fiftieth of the cost of a read.

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_api::{ApiError, MatchMode};
use lantern_index::text::{AdjacencyTest, PatternPhraseMatcher, QueryWord};
use lantern_run::text::{TextBlocks, TextReader};
use lantern_run::{QUERY_READ_OPTIONS, Row, Run, RunError};
use lantern_scheduler::{ExclusiveSection, yield_after_steps, yield_if_due};
use lantern_threshold::Threshold;

use super::PartSearcher;
use super::pattern_search::{FieldSearch, ScoredGroup, select_best_rows};
use crate::highlights::{copy_texts, reserve_tokens};
use crate::hit::{Hit, compare_scores, convert_hits};
use crate::projection::reserve_parsed_json;
use crate::ranking::{get_next_depth, keep_first_by_id};

/// The positions are used once this many rows were read and lacked the phrase.
const MAX_REJECTED_ROW_COUNT: Threshold = Threshold::new(128, 1..=2);
const ROWS_PER_YIELD: usize = 256;

/// Returns the best `limit` rows with the phrase among `candidates`, which has the eligible matches
/// of each part of `group`.
pub(super) async fn find_phrases(
    searcher: &PartSearcher<'_>,
    group: &ScoredGroup<'_>,
    mut candidates: Vec<FixedBitSet>,
    exact_bonus: f64,
    limit: usize,
) -> Result<Vec<Hit>, ApiError> {
    let (mut hits, mut depth) = (Vec::new(), limit);
    let (mut rejected_count, mut has_used_positions) = (0, false);
    while candidates.iter().any(|rows| !rows.is_clear()) {
        depth = get_next_depth(depth);
        let mut ranked =
            convert_hits(&select_best_rows(group, &candidates, exact_bonus, depth).await);
        keep_first_by_id(searcher, &mut ranked, depth, compare_scores).await?;
        for batch in ranked.chunks(searcher.get_row_batch_size()) {
            let locations = Vec::from_iter(batch.iter().map(|row| row.1));
            let rows = searcher.snapshot.read_rows(&locations, &[]).await?;
            for (&(score, location), row) in batch.iter().zip(rows) {
                candidates[location.part_index - group.part_indexes.start]
                    .remove(location.ordinal as usize);
                match has_phrase(&row, &group.fields).await? {
                    true => hits.push(Hit::new(location.part_index, location.ordinal, score)),
                    false => rejected_count += 1,
                }
                if hits.len() == limit {
                    return Ok(hits);
                }
                yield_if_due().await;
            }
        }
        if !has_used_positions && MAX_REJECTED_ROW_COUNT.is_reached_by(rejected_count) {
            has_used_positions = true;
            let mut removals = Vec::new();
            for (part, rows) in
                searcher.parts[group.part_indexes.clone()].iter().zip(&mut candidates)
            {
                let run = part.get_data().get_run().filter(|_| !rows.is_clear());
                removals.extend(run.map(|run| retain_adjacent_words(run, &group.fields, rows)));
            }
            try_join_all(removals).await?;
        }
    }
    Ok(hits)
}

async fn has_phrase(row: &Row, fields: &[FieldSearch<'_>]) -> Result<bool, ApiError> {
    let _section = ExclusiveSection::enter_for_row(row.fields.len()).await;
    let _json_reservation = reserve_parsed_json(&row.fields)?;
    let mut reader = TextReader::new(row).ok();
    for FieldSearch { path, field, query, .. } in fields {
        let texts = copy_texts(reader.as_mut(), path, field);
        let _text_reservation = reserve_tokens(&texts)?;
        for text in texts {
            let (mut matcher, mut result) = (PatternPhraseMatcher::new(query, &text), None);
            while result.is_none() {
                yield_after_steps().await;
                result = matcher.read_token();
            }
            if result == Some(true) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Keeps the `rows` of `run` in which some field has all consecutive words without patterns adjacent.
async fn retain_adjacent_words(
    run: &Run,
    fields: &[FieldSearch<'_>],
    rows: &mut FixedBitSet,
) -> Result<(), RunError> {
    if fields.iter().any(|field| field.query.list_plain_pairs().is_empty()) {
        return Ok(());
    }
    let report = |cause| run.report_corruption(cause);
    let list_terms = |word: &QueryWord| word.list_matching_terms(MatchMode::Phrase);
    let mut kept_rows = FixedBitSet::with_capacity(rows.len());
    for field in fields {
        let pairs = field.query.list_plain_pairs();
        let terms = pairs.as_flattened().iter().flat_map(|word| list_terms(word)).collect();
        let blocks = TextBlocks::read(run, field.field.id, terms, true, QUERY_READ_OPTIONS).await?;
        let Some(blocks) = blocks else { continue };
        let mut ordinals = Vec::from_iter(rows.ones().map(|ordinal| ordinal as u32));
        for words in pairs {
            let [first, second] = words.map(|word| {
                let postings = list_terms(word).into_iter().map(|term| blocks.find_postings(term));
                postings.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()
            });
            let distance = words[1].position - words[0].position;
            let mut test =
                AdjacencyTest::new([first.map_err(report)?, second.map_err(report)?], distance);
            for batch in std::mem::take(&mut ordinals).chunks(ROWS_PER_YIELD) {
                for &ordinal in batch {
                    ordinals.extend(test.matches_row(ordinal).map_err(report)?.then_some(ordinal));
                }
                yield_if_due().await;
            }
        }
        kept_rows.extend(ordinals.into_iter().map(|ordinal| ordinal as usize));
    }
    *rows = kept_rows;
    Ok(())
}
