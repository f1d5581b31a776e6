//! Tests the `$elemMatch` of a search on its best hits, instead of reading every candidate row first.

use fixedbitset::FixedBitSet;
use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_api::{ApiError, Filter};
use tokio::sync::OnceCell;

use crate::budget::MemoryBudget;
use crate::element_match::{create_candidate_filter, select_element_matches};
use crate::execution::Execution;
use crate::row_set::RowSet;
use crate::search::{Hit, keep_best_hits};
use crate::side_ranking::SideQuery;
use crate::vector_search::HitUse;

pub(crate) struct DeferredFilter<'a> {
    /// Holds for every row that passes the search's filter, and reads no rows for `element_matches`.
    pub candidate_filter: Filter,
    /// The path and the operand of each `$elemMatch` that a row must satisfy.
    element_matches: Vec<(&'a str, &'a Filter)>,
    /// The rows that pass, once too few hits have.
    matching_rows: OnceCell<Vec<FixedBitSet>>,
}

impl<'a> DeferredFilter<'a> {
    /// Returns `None` unless `filter` is an `$elemMatch`, or a conjunction with one.
    pub fn new(filter: &'a Filter, budget: &MemoryBudget) -> Result<Option<Self>, ApiError> {
        let (mut element_matches, mut members) = (Vec::new(), Vec::new());
        visit_conjuncts(filter, &mut |member| {
            members.push(member);
            if let Filter::ElementMatch { path, filter } = member {
                element_matches.push((path.as_str(), &**filter));
            }
        });
        if element_matches.is_empty() {
            return Ok(None);
        }
        let members = members.into_iter().map(|member| match member {
            Filter::ElementMatch { path, filter } => create_candidate_filter(path, filter, budget),
            _ => Ok(member.clone()),
        });
        Ok(Some(Self {
            candidate_filter: Filter::And(members.collect::<Result<_, _>>()?),
            element_matches,
            matching_rows: OnceCell::new(),
        }))
    }

    /// Like [`SideQuery::find_hits`], among those of `candidates` that pass.
    pub async fn find_hits(
        &self,
        execution: &Execution<'_>,
        query: SideQuery<'_>,
        candidates: &RowSet<'_>,
        limit: usize,
        hit_use: HitUse<'_>,
    ) -> Result<Vec<Hit>, ApiError> {
        let max_hit_count = (candidates.count_rows() / 2).min(2 * MAX_RESULT_COUNT);
        let mut hit_count = 4 * limit;
        while hit_count <= max_hit_count {
            let mut hits =
                query.find_hits(execution, &candidates.parts, hit_count, hit_use).await?;
            // Some rows that tie with the last hit are missing.
            let last_score = keep_best_hits(&mut hits, hit_count);
            let mut rows = RowSet::create_empty(execution.parts, &execution.budget)?;
            hits.iter().for_each(|hit| rows.set(hit.get_location(), Some(hit.score) > last_score));
            let rows = self.select_matches(execution, rows).await?;
            hits.retain(|hit| rows.contains(hit.get_location()));
            if keep_best_hits(&mut hits, limit).is_some() || last_score.is_none() {
                return Ok(hits);
            }
            hit_count *= 4;
        }
        let test_all_rows = || async {
            let rows = execution.find_allowed_rows(Some(&self.candidate_filter)).await?;
            Ok::<_, ApiError>(self.select_matches(execution, rows).await?.parts)
        };
        let mut rows = RowSet::new(
            self.matching_rows.get_or_try_init(test_all_rows).await?.clone(),
            &execution.budget,
        )?;
        rows.combine(candidates, FixedBitSet::intersect_with);
        query.find_hits(execution, &rows.parts, limit, hit_use).await
    }

    #[lantern_runtime::boxed_future]
    async fn select_matches<'b>(
        &self,
        execution: &'b Execution<'_>,
        mut rows: RowSet<'b>,
    ) -> Result<RowSet<'b>, ApiError> {
        for (path, filter) in &self.element_matches {
            rows = select_element_matches(execution, path, filter, &rows).await?;
        }
        Ok(rows)
    }
}

fn visit_conjuncts<'a>(filter: &'a Filter, visit: &mut impl FnMut(&'a Filter)) {
    match filter {
        Filter::And(members) => members.iter().for_each(|member| visit_conjuncts(member, visit)),
        _ => visit(filter),
    }
}
