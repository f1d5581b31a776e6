//! Tests the `$elemMatch` of a search on its best hits, instead of reading every candidate row first.

use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_api::{ApiError, Filter};

use crate::coordinator::Coordinator;
use crate::hit::{Hit, keep_best_hits};
use crate::part_searcher::{
    ReachableRows, ResolvedFilter, RowCondition, RowSelection, create_candidate_filter,
};
use crate::prefetch::overlap_prefetch;
use crate::side_ranking::SideQuery;
use crate::vector_ranking::HitUse;

pub(crate) struct DeferredFilter<'a> {
    /// Holds for every row that passes the search's filter, and reads no rows for `element_matches`.
    candidate_filter: Filter,
    reachable_rows: &'a [ReachableRows],
    /// The path and the operand of each `$elemMatch` that a row must satisfy.
    element_matches: Vec<(&'a str, &'a Filter)>,
    /// The search's filter, which is evaluated on all rows once too few hits have passed.
    full_condition: (u32, RowCondition<'a>),
}

impl<'a> DeferredFilter<'a> {
    /// Returns `None` unless `resolved` is an `$elemMatch`, or a conjunction with one.
    pub fn new(
        coordinator: &Coordinator,
        resolved: ResolvedFilter<'a>,
    ) -> Result<Option<Self>, ApiError> {
        let (filter, budget) = (resolved.filter, coordinator.execution.budget);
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
            reachable_rows: resolved.reachable_rows,
            full_condition: coordinator.identify_condition(RowCondition::Filter(resolved)),
        }))
    }

    /// Returns the filter of the `candidates` that [`Self::find_hits`] takes.
    pub fn get_candidate_filter(&self) -> ResolvedFilter<'_> {
        ResolvedFilter { filter: &self.candidate_filter, reachable_rows: self.reachable_rows }
    }

    /// Like [`SideQuery::find_hits`], among those of `candidates` that pass.
    pub async fn find_hits(
        &self,
        coordinator: &Coordinator<'_>,
        query: SideQuery<'_>,
        candidates: &RowSelection<'_>,
        limit: usize,
        hit_use: HitUse<'_>,
    ) -> Result<Vec<Hit>, ApiError> {
        let prefetch = || coordinator.prefetch_indexes(limit);
        let candidate_count =
            overlap_prefetch(coordinator.count_rows(candidates), prefetch).await?;
        let max_hit_count = (candidate_count / 2).min(2 * MAX_RESULT_COUNT);
        let mut hit_count = 4 * limit;
        while hit_count <= max_hit_count {
            // The ranks are not known before the test, which reads all these rows anyway.
            let mut hits =
                query.find_hits(coordinator, candidates, hit_count, HitUse::Results).await?;
            // Some rows that tie with the last hit are missing.
            let last_score = keep_best_hits(&mut hits, hit_count);
            hits.retain(|hit| Some(hit.score) > last_score);
            let rows = Vec::from_iter(hits.iter().map(Hit::get_location));
            let rows = coordinator.test_rows(candidates, &rows, &self.element_matches).await?;
            hits.retain(|hit| rows.binary_search(&hit.get_location()).is_ok());
            if keep_best_hits(&mut hits, limit).is_some() || last_score.is_none() {
                return Ok(hits);
            }
            hit_count *= 4;
        }
        let mut matches = candidates.clone();
        matches.conditions.push(self.full_condition);
        query.find_hits(coordinator, &matches, limit, hit_use).await
    }
}

fn visit_conjuncts<'a>(filter: &'a Filter, visit: &mut impl FnMut(&'a Filter)) {
    match filter {
        Filter::And(members) => members.iter().for_each(|member| visit_conjuncts(member, visit)),
        _ => visit(filter),
    }
}
