//! Filters, scans and counts, each a loop over every row.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use lantern_api::*;
use serde_json::Value;

use super::nested_filters::{create_match_query, satisfies_filter};
use super::state::State;
use super::values::{
    collect_values, compare_scalars, satisfies_condition, satisfies_id_condition, sort_scalars,
};

/// A cursor is `position:offset`.
pub(super) fn parse_cursor(cursor: &str) -> Result<(Position, usize), ApiError> {
    let parts = cursor.split_once(':');
    parts
        .and_then(|(position, offset)| {
            Some((Position(position.parse().ok()?), offset.parse().ok()?))
        })
        .ok_or_else(|| ApiError::invalid_request(format!("invalid cursor {cursor:?}")))
}

/// A state as one request sees it.
pub(super) struct View<'a> {
    pub state: &'a State,
    /// The rows that fail the request's top-level filter.
    pub hidden_ids: BTreeSet<&'a str>,
    earlier_results: Vec<QueryResult>,
    vector_encoding: VectorEncoding,
    position: Position,
}

impl<'a> View<'a> {
    pub fn new(state: &'a State) -> Self {
        Self {
            state,
            hidden_ids: BTreeSet::new(),
            earlier_results: Vec::new(),
            vector_encoding: VectorEncoding::Array,
            position: Position(0),
        }
    }

    pub fn execute_request(
        state: &'a State,
        request: &QueryRequest,
        position: Position,
    ) -> Result<Vec<QueryResult>, ApiError> {
        let mut view =
            Self { vector_encoding: request.vector_encoding, position, ..Self::new(state) };
        view.check_filters(&request.filter)?;
        view.hidden_ids = &view.select_ids(None) - &view.select_ids(request.filter.as_ref());
        for query in &request.queries {
            let result = view.execute_query(query)?;
            view.earlier_results.push(result);
        }
        Ok(view.earlier_results)
    }

    fn execute_query(&self, query: &Query) -> Result<QueryResult, ApiError> {
        self.check_query_filters(query)?;
        let mut result = match query {
            Query::Get(get) => self.get_rows(get),
            Query::Search(search) => self.search_rows(search, query.get_limit())?,
            Query::Scan(scan) => self.scan_rows(scan),
            Query::Count(count) => self.count_rows(count),
            Query::Aggregate(aggregate) => self.aggregate_rows(aggregate),
            Query::Edges(edges) => self.list_edges(edges),
            Query::Traverse(traverse) => self.traverse_rows(traverse, query.get_limit()),
            Query::PageRank(pagerank) => self.rank_rows_by_walks(pagerank),
        };
        let offset = query.get_cursor().map(parse_cursor).transpose()?.map_or(0, |cursor| cursor.1);
        let limit = query.get_limit();
        let edge_limit = if result.rows.is_some() { limits::MAX_RESULT_COUNT } else { limit };
        let has_more = cut_page(&mut result.rows, offset, limit)
            | cut_page(&mut result.edges, offset, edge_limit)
            | cut_page(&mut result.groups, offset, limit);
        match query {
            Query::Search(_) | Query::PageRank(_) => {}
            Query::Scan(_) | Query::Edges(_) | Query::Aggregate(_) => {
                result.next_cursor =
                    has_more.then(|| format!("{}:{}", self.position, offset + limit));
            }
            _ => result.truncated = has_more,
        }
        Ok(result)
    }

    /// The visible rows that match `filter`.
    pub fn select_ids(&self, filter: Option<&Filter>) -> BTreeSet<&'a str> {
        let all_ids = self.state.rows.keys().map(String::as_str);
        let mut ids: BTreeSet<_> = all_ids.filter(|id| !self.hidden_ids.contains(id)).collect();
        match filter {
            None => {}
            Some(Filter::And(members)) => {
                members.iter().for_each(|member| ids = &ids & &self.select_ids(Some(member)));
            }
            Some(Filter::Or(members)) => {
                ids = members.iter().flat_map(|member| self.select_ids(Some(member))).collect();
            }
            Some(Filter::Not(negated)) => ids = &ids - &self.select_ids(Some(negated)),
            Some(Filter::Reachable(Reachable { start, steps })) => {
                let paths = self.follow_steps(start, steps, &mut Vec::new());
                ids.retain(|id| paths.contains_key(*id));
            }
            Some(Filter::TextMatch { path, query }) => {
                let scores = self.compute_text_scores(&create_match_query(path, query), &ids);
                ids = scores.expect("check_filters has found the field").into_keys().collect();
            }
            Some(filter @ Filter::ElementMatch { .. }) => {
                ids.retain(|id| {
                    satisfies_filter(&self.state.rows[*id].fields.clone().into(), filter)
                });
            }
            Some(Filter::Field { path, condition }) => ids.retain(|id| {
                let row = &self.state.rows[*id];
                if path == ID_FIELD {
                    satisfies_id_condition(id, condition)
                } else if path == VERSION_FIELD {
                    satisfies_condition(&row.version.0.into(), condition)
                } else if row.vectors.contains_key(path) {
                    *condition == Condition::Exists
                } else {
                    let values = collect_values(&row.fields, path);
                    values.into_iter().any(|value| satisfies_condition(value, condition))
                }
            }),
        }
        ids
    }

    /// The distinct scalars of a row at `path`, in ascending order.
    pub fn get_scalars(&self, id: &str, path: &str) -> Vec<Value> {
        match path {
            ID_FIELD => vec![id.into()],
            VERSION_FIELD => vec![self.state.rows[id].version.0.into()],
            _ => sort_scalars(collect_values(&self.state.rows[id].fields, path)),
        }
    }

    pub fn project_row(&self, id: &str, select: &Option<Vec<String>>) -> ResultRow {
        let row = &self.state.rows[id];
        let mut fields = row.fields.clone();
        if let Some(names) = select {
            let selects_all = names.iter().any(|name| name == "*");
            for (name, vector) in &row.vectors {
                fields.insert(name.clone(), encode_vector(vector, self.vector_encoding));
            }
            if !selects_all {
                fields = select_members(fields, "", names);
            }
        }
        ResultRow { id: id.to_owned(), version: row.version, fields, ..ResultRow::default() }
    }

    fn get_rows(&self, query: &GetQuery) -> QueryResult {
        let mut unreturned = self.select_ids(None);
        let ids = query.ids.iter().filter(|id| unreturned.remove(id.as_str()));
        create_row_result(ids.map(|id| self.project_row(id, &query.select)))
    }

    fn scan_rows(&self, query: &ScanQuery) -> QueryResult {
        let mut ids: Vec<_> = self.select_ids(query.filter.as_ref()).into_iter().collect();
        if let Some(order @ OrderBy { field, .. }) = &query.order_by {
            // The sort is stable, so ties stay in id order.
            ids.sort_by(|left, right| {
                let (left, right) = (self.get_scalars(left, field), self.get_scalars(right, field));
                compare_sorted_scalars(&left, &right, order)
            });
        }
        create_row_result(ids.into_iter().map(|id| self.project_row(id, &query.select)))
    }

    fn count_rows(&self, query: &CountQuery) -> QueryResult {
        let ids = self.select_ids(query.filter.as_ref());
        let groups = query.group_by.as_ref().map(|path| {
            let mut values: Vec<_> = ids.iter().flat_map(|id| self.get_scalars(id, path)).collect();
            values.sort_by(|left, right| compare_at_path(path, left, right));
            let are_equal =
                |left: &Value, right: &Value| compare_at_path(path, left, right).is_eq();
            let mut groups: Vec<_> = (values.chunk_by(are_equal))
                .map(|equal| ResultGroup {
                    value: equal[0].clone(),
                    count: equal.len() as u64,
                    ..Default::default()
                })
                .collect();
            groups.sort_by_key(|group| std::cmp::Reverse(group.count));
            groups
        });
        QueryResult { count: Some(ids.len() as u64), groups, ..QueryResult::default() }
    }

    pub fn resolve_nodes(&self, nodes: &NodeSet) -> BTreeSet<String> {
        match nodes {
            NodeSet::Ids(ids) => ids.iter().cloned().collect(),
            NodeSet::Query(index) => {
                let rows = self.earlier_results[*index].rows.iter().flatten();
                rows.map(|row| row.id.clone()).collect()
            }
        }
    }
}

/// Compares two rows or edges by their ascending scalars in the field of `order`.
pub(super) fn compare_sorted_scalars(left: &[Value], right: &[Value], order: &OrderBy) -> Ordering {
    let OrderBy { field, direction } = order;
    match (left, right, direction) {
        ([left, ..], [right, ..], SortDirection::Ascending) => compare_at_path(field, left, right),
        ([.., left], [.., right], SortDirection::Descending) => compare_at_path(field, right, left),
        _ => left.is_empty().cmp(&right.is_empty()),
    }
}

fn compare_at_path(path: &str, left: &Value, right: &Value) -> Ordering {
    match path {
        ID_FIELD => left.as_str().cmp(&right.as_str()),
        _ => compare_scalars(left, right),
    }
}

/// Keeps the values whose dotted path is in `names`, and the objects and arrays around them.
fn select_members(members: Fields, path_prefix: &str, names: &[String]) -> Fields {
    let select = |(name, value)| {
        let selected = select_value(value, &format!("{path_prefix}{name}"), names)?;
        Some((name, selected))
    };
    members.into_iter().filter_map(select).collect()
}

fn select_value(value: Value, path: &str, names: &[String]) -> Option<Value> {
    let selected: Value = match value {
        _ if names.iter().any(|name| name == path) => return Some(value),
        Value::Object(members) => select_members(members, &format!("{path}."), names).into(),
        Value::Array(items) => {
            items.into_iter().filter_map(|item| select_value(item, path, names)).collect()
        }
        _ => return None,
    };
    (selected != serde_json::json!({}) && selected != serde_json::json!([])).then_some(selected)
}

pub(super) fn create_row_result(rows: impl Iterator<Item = ResultRow>) -> QueryResult {
    QueryResult { rows: Some(rows.collect()), ..QueryResult::default() }
}

/// Keeps `limit` items from `offset`, and returns whether more followed.
fn cut_page<T>(items: &mut Option<Vec<T>>, offset: usize, limit: usize) -> bool {
    let Some(items) = items else { return false };
    items.drain(..offset.min(items.len()));
    let has_more = items.len() > limit;
    items.truncate(limit);
    has_more
}
