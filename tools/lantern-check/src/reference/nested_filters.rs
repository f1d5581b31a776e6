//! `$match`, and the filters on array elements and edges.

use lantern_api::{ApiError, ELEMENT_PATH, Filter, MatchMode, Query, TextQuery, TraversalStep};
use serde_json::Value;

use super::query::View;
use super::values::{collect_values, satisfies_condition};

/// The search whose hits are the rows of `{path: {"$match": query}}`.
pub(super) fn create_match_query(path: &str, query: &str) -> TextQuery {
    let (field, query) = (Some(path.to_owned()), query.to_owned());
    TextQuery { field, query, match_mode: MatchMode::All, ..TextQuery::default() }
}

/// Whether `filter` holds for `subject`: an array element, or the fields of a row or an edge.
pub(super) fn satisfies_filter(subject: &Value, filter: &Filter) -> bool {
    let find_values = |path: &str| match subject {
        _ if path == ELEMENT_PATH => vec![subject],
        Value::Object(fields) => collect_values(fields, path),
        _ => Vec::new(),
    };
    match filter {
        Filter::And(members) => members.iter().all(|member| satisfies_filter(subject, member)),
        Filter::Or(members) => members.iter().any(|member| satisfies_filter(subject, member)),
        Filter::Not(negated) => !satisfies_filter(subject, negated),
        Filter::Field { path, condition } => {
            find_values(path).into_iter().any(|value| satisfies_condition(value, condition))
        }
        Filter::ElementMatch { path, filter } => {
            (find_values(path).into_iter().filter_map(Value::as_array).flatten())
                .filter(|element| element.is_object() || filter.tests_element_itself())
                .any(|element| satisfies_filter(element, filter))
        }
        Filter::TextMatch { .. } | Filter::Reachable(_) => unreachable!("validation refuses these"),
    }
}

impl View<'_> {
    /// Fails if a `$match` in a filter of `query` names no text field.
    pub fn check_query_filters(&self, query: &Query) -> Result<(), ApiError> {
        match query {
            Query::Search(search) => self.check_filters(&search.filter),
            Query::Scan(scan) => self.check_filters(&scan.filter),
            Query::Count(count) => self.check_filters(&count.filter),
            Query::Aggregate(aggregate) => self.check_filters(&aggregate.filter),
            Query::PageRank(pagerank) => self.check_filters(&pagerank.filter),
            Query::Traverse(traverse) => self.check_step_filters(&traverse.steps),
            Query::Get(_) | Query::Edges(_) => Ok(()),
        }
    }

    fn check_step_filters(&self, steps: &[TraversalStep]) -> Result<(), ApiError> {
        self.check_filters(steps.iter().flat_map(|step| &step.filter))
    }

    /// Fails if a `$match` in one of `filters` names no text field.
    pub fn check_filters<'b>(
        &self,
        filters: impl IntoIterator<Item = &'b Filter>,
    ) -> Result<(), ApiError> {
        filters.into_iter().try_for_each(|filter| match filter {
            Filter::And(members) | Filter::Or(members) => self.check_filters(members),
            Filter::Not(negated) => self.check_filters([&**negated]),
            Filter::TextMatch { path, .. } => self.get_analyzer(path).map(drop),
            Filter::Reachable(reachable) => self.check_step_filters(&reachable.steps),
            Filter::Field { .. } | Filter::ElementMatch { .. } => Ok(()),
        })
    }
}
