//! The rules of a query request that do not depend on the tenant's state.

use serde_json::Value;

use crate::{
    ApiError, Condition, Filter, ID_FIELD, MIN_PAGERANK_ERROR, NodeSet, PageRankQuery, Query,
    QueryRequest, SearchQuery, TraversalStep, VERSION_FIELD, Validate, abbreviate_text, check_each,
    check_id, check_limit, check_operand, is_valid_path,
    limits::{
        MAX_BOOST_COUNT, MAX_HOP_COUNT, MAX_ID_BYTES, MAX_MATCH_BYTES, MAX_PATH_BYTES,
        MAX_QUERY_COUNT, MAX_RESULT_COUNT, MAX_TEXT_QUERY_BYTES, MAX_TIMEOUT_MS,
        MAX_VALUE_FILTER_OPERATOR_COUNT,
    },
};

impl Validate for QueryRequest {
    fn validate(&self) -> Result<(), ApiError> {
        check_limit("the count of queries", self.queries.len(), MAX_QUERY_COUNT)?;
        if self.min_position.is_some() && self.at_position.is_some() {
            return Err(ApiError::invalid_request("give min_position or at_position, not both"));
        }
        if let Some(time) = &self.at_time {
            crate::parse_time_ms("at_time", time)?;
            if self.min_position.or(self.at_position).is_some() {
                return Err(ApiError::invalid_request(
                    "at_time excludes min_position and at_position",
                ));
            }
        }
        if let Some(timeout_ms) = self.timeout_ms {
            check_count("timeout_ms", timeout_ms as usize, MAX_TIMEOUT_MS as usize)?;
        }
        check_optional_filter(self.filter.as_ref(), &[])?;
        check_each("queries", &self.queries, |index, query| {
            check_query(query, &self.queries[..index])
        })
    }
}

fn check_query(query: &Query, earlier_queries: &[Query]) -> Result<(), ApiError> {
    if let Query::Get(get) = query {
        check_ids("ids", &get.ids)?;
    }
    check_count("limit", query.get_limit(), MAX_RESULT_COUNT)?;
    check_paths(query)?;
    match query {
        Query::Get(_) => Ok(()),
        Query::Search(search) => {
            let depth = query.get_limit().saturating_add(search.offset.unwrap_or(0));
            check_limit("offset plus limit", depth, MAX_RESULT_COUNT)?;
            check_search(search)?;
            check_optional_filter(search.filter.as_ref(), earlier_queries)
        }
        Query::Scan(scan) => check_optional_filter(scan.filter.as_ref(), earlier_queries),
        Query::Count(count) => check_optional_filter(count.filter.as_ref(), earlier_queries),
        Query::Aggregate(aggregate) => {
            aggregate.validate()?;
            check_optional_filter(aggregate.filter.as_ref(), earlier_queries)
        }
        Query::Edges(edges) => {
            for (key, nodes) in [("source", &edges.source), ("target", &edges.target)] {
                nodes.iter().try_for_each(|nodes| check_node_set(key, nodes, earlier_queries))?;
            }
            edges
                .edge_filter
                .iter()
                .try_for_each(|filter| check_value_filter("edge_filter", filter))?;
            edges
                .order_by
                .iter()
                .try_for_each(|by| check_edge_path("order_by.field", &by.field))?;
            edges.label.iter().try_for_each(|label| check_id("label", label))
        }
        Query::Traverse(traverse) => {
            (traverse.target.iter())
                .try_for_each(|nodes| check_node_set("target", nodes, earlier_queries))?;
            check_traversal(&traverse.start, &traverse.steps, earlier_queries)
        }
        Query::PageRank(pagerank) => check_pagerank(pagerank, earlier_queries),
    }
}

fn check_pagerank(query: &PageRankQuery, earlier_queries: &[Query]) -> Result<(), ApiError> {
    check_node_set("start", &query.start, earlier_queries)?;
    query.label.iter().try_for_each(|label| check_id("label", label))?;
    query.edge_filter.iter().try_for_each(|filter| check_value_filter("edge_filter", filter))?;
    query.weight.iter().try_for_each(|path| check_edge_path("weight", path))?;
    if let Some(error) = query.max_error.filter(|error| !(MIN_PAGERANK_ERROR..=1.0).contains(error))
    {
        let message = format!("max_error is {error}; it must be {MIN_PAGERANK_ERROR:e} to 1");
        return Err(ApiError::invalid_request(message));
    }
    check_optional_filter(query.filter.as_ref(), earlier_queries)
}

/// Checks the name of an edge's field. An edge has no `$id` or `$version`.
fn check_edge_path(key: &str, path: &str) -> Result<(), ApiError> {
    check_path_length(key, path)?;
    if path.starts_with('$') {
        let message = format!("{key} is {:?}; it cannot start with `$`", abbreviate_text(path));
        return Err(ApiError::invalid_request(message));
    }
    Ok(())
}

pub(crate) fn check_path_length(key: &str, path: &str) -> Result<(), ApiError> {
    check_limit("the length in bytes of a path", path.len(), MAX_PATH_BYTES)
        .map_err(|error| error.with_location(key))
}

/// Checks the field names of `query` outside its filters.
fn check_paths(query: &Query) -> Result<(), ApiError> {
    let (select, path) = match query {
        Query::Get(get) => (&get.select, None),
        Query::Search(search) => {
            (&search.select, search.limit_per.as_ref().map(|cap| ("limit_per.field", &cap.field)))
        }
        Query::Scan(scan) => {
            (&scan.select, scan.order_by.as_ref().map(|order| ("order_by.field", &order.field)))
        }
        Query::Count(count) => (&None, count.group_by.as_ref().map(|path| ("group_by", path))),
        Query::Edges(_) | Query::Aggregate(_) => (&None, None),
        Query::Traverse(traverse) => (&traverse.select, None),
        Query::PageRank(pagerank) => (&pagerank.select, None),
    };
    let aggregate_paths = match query {
        Query::Aggregate(aggregate) => aggregate.list_paths(),
        _ => Vec::new(),
    };
    let mut paths =
        select.iter().flatten().map(|path| ("select", path)).chain(path).chain(aggregate_paths);
    paths.clone().try_for_each(|(key, path)| check_path_length(key, path))?;
    match paths.find(|(_, path)| !is_valid_path(path)) {
        Some((key, path)) => Err(ApiError::invalid_request(format!(
            "{key}: unknown name {:?}; only $id and $version start with `$`",
            abbreviate_text(path)
        ))),
        None => Ok(()),
    }
}

fn check_search(search: &SearchQuery) -> Result<(), ApiError> {
    if search.vector.is_none() && search.text.is_none() {
        return Err(ApiError::invalid_request("a search needs `vector`, `text` or both"));
    }
    if let Some(vector) = &search.vector {
        check_side("vector", vector.weight, vector.candidates)?;
        if vector.value.is_null() == vector.id.is_none() {
            return Err(ApiError::invalid_request("vector needs either `value` or `id`"));
        }
    }
    check_limit("the count of boost", search.boost.len(), MAX_BOOST_COUNT)?;
    search.diversify.iter().try_for_each(|diversify| diversify.check_limits(search))?;
    search.boost.iter().try_for_each(Validate::validate)?;
    search.snippets.iter().try_for_each(Validate::validate)?;
    if let Some(text) = &search.text {
        check_side("text", text.weight, text.candidates)?;
        let fields = text.get_weighted_fields();
        if fields.is_empty() || (text.field.is_some() && text.fields.is_some()) {
            return Err(ApiError::invalid_request(
                "text needs either `field`, or `fields` with at least one entry",
            ));
        }
        let description = "the byte count of text.query times its field count";
        check_limit(description, text.query.len() * fields.len(), MAX_TEXT_QUERY_BYTES)?;
        for (name, weight) in fields {
            check_weight(&format!("text.fields.{name}"), weight)?;
        }
    } else if !search.highlight.is_empty() {
        return Err(ApiError::invalid_request("`highlight` needs a `text` query"));
    }
    (search.limit_per.iter())
        .try_for_each(|limit_per| check_count("limit_per.limit", limit_per.limit, MAX_RESULT_COUNT))
}

fn check_side(side: &str, weight: Option<f64>, candidates: Option<usize>) -> Result<(), ApiError> {
    (weight.map_or(Ok(()), |weight| check_weight("weight", weight)))
        .and(candidates.map_or(Ok(()), |count| check_count("candidates", count, MAX_RESULT_COUNT)))
        .map_err(|error| error.with_location(side))
}

/// The upper bound keeps every weighted sum of scores finite.
pub(crate) fn check_weight(key: &str, weight: f64) -> Result<(), ApiError> {
    if !(0.0..=1e9).contains(&weight) {
        return Err(ApiError::invalid_request(format!("{key} is {weight}; it must be 0 to 1e9")));
    }
    Ok(())
}

pub(crate) fn check_count(key: &str, count: usize, limit: usize) -> Result<(), ApiError> {
    if count == 0 {
        return Err(ApiError::invalid_request(format!("{key} is 0; it must be at least 1")));
    }
    check_limit(key, count, limit)
}

fn check_ids(key: &str, ids: &[String]) -> Result<(), ApiError> {
    check_limit("the count of ids", ids.len(), MAX_RESULT_COUNT)
        .map_err(|error| error.with_location(key))?;
    check_each(key, ids, |_, id| check_id("id", id))
}

fn check_node_set(key: &str, nodes: &NodeSet, earlier_queries: &[Query]) -> Result<(), ApiError> {
    match nodes {
        NodeSet::Ids(ids) => check_ids(key, ids),
        NodeSet::Query(index) => match earlier_queries.get(*index) {
            None | Some(Query::Count(_) | Query::Aggregate(_) | Query::Edges(_)) => {
                Err(ApiError::invalid_request(format!(
                    "{key}.query is {index}; it must be an earlier query that returns rows"
                )))
            }
            Some(_) => Ok(()),
        },
    }
}

fn check_traversal(
    start: &NodeSet,
    steps: &[TraversalStep],
    earlier_queries: &[Query],
) -> Result<(), ApiError> {
    check_node_set("start", start, earlier_queries)?;
    check_each("steps", steps, |_, step| {
        check_count("max_depth", step.max_depth.unwrap_or(1), MAX_HOP_COUNT)?;
        step.label.iter().try_for_each(|label| check_id("label", label))?;
        step.edge_filter.iter().try_for_each(|filter| check_value_filter("edge_filter", filter))?;
        check_optional_filter(step.filter.as_ref(), earlier_queries)
    })?;
    let hop_count = steps.iter().map(|step| step.max_depth.unwrap_or(1)).sum();
    check_count("the hop count of `steps`", hop_count, MAX_HOP_COUNT)
}

fn check_optional_filter(
    filter: Option<&Filter>,
    earlier_queries: &[Query],
) -> Result<(), ApiError> {
    filter.map_or(Ok(()), |filter| check_filter(filter, earlier_queries))
}

/// Checks the limits of `filter`. Its traversals may start from one of `earlier_queries`.
pub(crate) fn check_filter(filter: &Filter, earlier_queries: &[Query]) -> Result<(), ApiError> {
    match filter {
        Filter::And(members) | Filter::Or(members) => {
            members.iter().try_for_each(|member| check_filter(member, earlier_queries))
        }
        Filter::Not(negated) => check_filter(negated, earlier_queries),
        Filter::Field { path, condition } => check_condition(path, condition),
        Filter::TextMatch { path, .. } if path == ID_FIELD || path == VERSION_FIELD => {
            Err(ApiError::invalid_request(format!("$match takes a text field, not {path}")))
        }
        Filter::TextMatch { path, query } => {
            check_path_length("filter", path)?;
            check_limit("the size in bytes of $match", query.len(), MAX_MATCH_BYTES)
        }
        Filter::ElementMatch { .. } => check_value_filter("$elemMatch", filter),
        Filter::Reachable(reachable) => {
            check_traversal(&reachable.start, &reachable.steps, earlier_queries)
                .map_err(|error| error.with_location("$reachable"))
        }
    }
}

fn check_condition(path: &str, condition: &Condition) -> Result<(), ApiError> {
    check_path_length("filter", path)?;
    let result = match (path, condition) {
        (ID_FIELD | VERSION_FIELD, _) => check_system_condition(path, condition),
        (_, Condition::In(values)) => {
            values.iter().try_for_each(|value| check_operand(path, value))
        }
        _ => Ok(()),
    };
    result.map_err(|message| ApiError::invalid_request(abbreviate_text(&message)))
}

/// Rejects an operand that the system field `path` can never match. Its negation would match every
/// row, so that a deletion by `{"$id": {"$nin": [1]}}` would include the row "1".
///
/// The parser accepts such operands, because the change feed has the filters of earlier releases.
fn check_system_condition(path: &str, condition: &Condition) -> Result<(), String> {
    let check_value = |operand: &Value| match (path, operand) {
        (ID_FIELD, Value::String(id)) if id.len() <= MAX_ID_BYTES => Ok(()),
        (ID_FIELD, _) => Err(format!(
            "$id is a string of at most {MAX_ID_BYTES} bytes, so it never equals {operand}"
        )),
        _ if operand.as_f64().is_some_and(|number| number >= 0.0 && number.fract() == 0.0) => {
            Ok(())
        }
        _ => Err(format!("$version is an unsigned integer, so it never equals {operand}")),
    };
    match (path, condition) {
        (_, Condition::Equal(operand)) => check_value(operand),
        (_, Condition::In(operands)) => operands.iter().try_for_each(check_value),
        (_, Condition::Exists)
        | (ID_FIELD, Condition::Prefix(_) | Condition::Compare(_, Value::String(_)))
        | (VERSION_FIELD, Condition::Compare(_, Value::Number(_))) => Ok(()),
        (ID_FIELD, Condition::Compare(_, bound)) => {
            Err(format!("$id is a string, so it cannot be compared with {bound}"))
        }
        (_, Condition::Compare(_, bound)) => {
            Err(format!("$version is a number, so it cannot be compared with {bound}"))
        }
        (_, Condition::Prefix(prefix)) => {
            Err(format!("$version is a number, so it never has the prefix {prefix:?}"))
        }
    }
}

/// Checks the filter in `key`, which applies to an array element or an edge instead of a row.
fn check_value_filter(key: &str, filter: &Filter) -> Result<(), ApiError> {
    let reject = |name: &str| Err(ApiError::invalid_request(format!("{key} cannot use {name}")));
    let (mut pending, mut operator_count) = (vec![filter], 0);
    while let Some(member) = pending.pop() {
        operator_count += 1;
        match member {
            Filter::Field { path, .. } | Filter::ElementMatch { path, .. }
                if path == ID_FIELD || path == VERSION_FIELD =>
            {
                return reject(path);
            }
            Filter::TextMatch { .. } => return reject("$match"),
            Filter::Reachable(_) => return reject("$reachable"),
            Filter::And(members) | Filter::Or(members) => pending.extend(members),
            Filter::Not(filter) => pending.push(filter),
            Filter::ElementMatch { path, filter } => {
                check_path_length("filter", path)?;
                pending.push(filter);
            }
            Filter::Field { path, condition } => check_condition(path, condition)?,
        }
    }
    check_limit("the operator count", operator_count, MAX_VALUE_FILTER_OPERATOR_COUNT)
        .map_err(|error| error.with_location(key))
}
