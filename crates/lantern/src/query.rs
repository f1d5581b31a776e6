//! `lantern query`: runs a request, given as JSON or as flags, and prints its results.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args};
use lantern_api::{
    Boost, CountQuery, ErrorCode, Filter, GetQuery, Position, Query, QueryRequest, QueryResult,
    ResultGroup, ResultRow, ScanQuery, Schema, SearchQuery, SnippetOptions, TextQuery, VectorQuery,
    parse_request,
};
use lantern_client::TenantClient;
use serde_json::Value;

use crate::output::{print_json, print_table};

#[derive(Args)]
pub struct QueryArguments {
    /// A whole query request: JSON, a file name, or - for standard input
    #[arg(conflicts_with = "QueryFlags")]
    request: Option<String>,
    #[command(flatten)]
    flags: QueryFlags,
    /// Read this position, which must be pinned or within the retention
    #[arg(long, value_name = "POSITION", conflicts_with = "at_time")]
    at_position: Option<u64>,
    /// Read the state at this RFC 3339 time
    #[arg(long, value_name = "TIME")]
    at_time: Option<String>,
    /// Also print the times and the reads of the request; with --filter, only the times
    #[arg(long)]
    explain: bool,
    /// Print the reply as JSON instead of tables
    #[arg(long)]
    json: bool,
}

/// Without --text, --vector, --vector-id, --id or --count, the query is a scan in id order.
#[derive(Args)]
#[command(group = ArgGroup::new("vector_side").args(["vector", "vector_id"]))]
#[command(group = ArgGroup::new("search").args(["text", "vector", "vector_id"]).multiple(true))]
struct QueryFlags {
    /// Search every text field for these words
    #[arg(long)]
    text: Option<String>,
    /// Complete the last word of --text
    #[arg(long, requires = "text")]
    prefix: bool,
    /// Allow typing errors in --text
    #[arg(long, requires = "text")]
    fuzzy: bool,
    /// Search for this vector, a JSON array or base64; with --text, the search is hybrid
    #[arg(long)]
    vector: Option<String>,
    /// Search for the vector of this row, and leave the row out
    #[arg(long, value_name = "ID")]
    vector_id: Option<String>,
    /// The field of --vector or --vector-id [default: the only vector field]
    #[arg(long, value_name = "NAME", requires = "vector_side")]
    vector_field: Option<String>,
    /// Skip this many rows of the search [default: 0]
    #[arg(long, requires = "search")]
    offset: Option<usize>,
    /// Multiply the scores by a factor, such as '{"field": "year", "origin": 2027, "half_life": 5}'
    /// or '{"field": "citations", "function": "log1p"}'. It can be repeated
    #[arg(long, requires = "search", value_parser = |text: &str| serde_json::from_str::<Boost>(text))]
    boost: Vec<Boost>,
    /// Show the best passage of these text fields, separated by commas
    #[arg(long, value_name = "FIELDS", value_delimiter = ',', requires = "search")]
    snippets: Option<Vec<String>>,
    /// Read the row with this id; can be repeated
    #[arg(long, conflicts_with_all = ["search", "count"])]
    id: Vec<String>,
    /// Count the rows
    #[arg(long, conflicts_with = "search")]
    count: bool,
    /// Also count the rows for each value of this field
    #[arg(long, value_name = "FIELD", requires = "count")]
    group_by: Option<String>,
    /// A filter, such as '{"year": {"$gte": 2020}}'
    #[arg(long, value_parser = |text: &str| serde_json::from_str::<Filter>(text))]
    filter: Option<Filter>,
    /// The most rows to return [default: 10]
    #[arg(long)]
    limit: Option<usize>,
    /// The fields to return, separated by commas; '*' includes vectors
    #[arg(long, value_name = "FIELDS", value_delimiter = ',')]
    select: Option<Vec<String>>,
}

pub async fn run_query(tenant: TenantClient, arguments: QueryArguments) -> Result<()> {
    let at_position = arguments.at_position.map(Position);
    let mut request = match arguments.request {
        Some(source) => parse_request(&read_request(source)?)?,
        None => {
            build_request(
                arguments.flags,
                read_schema(&tenant, at_position, arguments.at_time.clone()),
            )
            .await?
        }
    };
    request.at_position = at_position.or(request.at_position);
    request.at_time = arguments.at_time.or(request.at_time);
    request.explain |= arguments.explain;
    let response = tenant.query(request).await?;
    if arguments.json {
        return Ok(print_json(&response)?);
    }
    response.results.into_iter().try_for_each(print_result)?;
    response.explain.iter().try_for_each(print_json)?;
    let note =
        if response.stale { ", which is stale and may lack acknowledged commits" } else { "" };
    Ok(writeln!(io::stdout(), "position {}{note}", response.position)?)
}

fn read_request(source: String) -> Result<Vec<u8>> {
    if source.trim_start().starts_with('{') {
        return Ok(source.into_bytes());
    }
    if source == "-" {
        let mut body = Vec::new();
        io::stdin().read_to_end(&mut body)?;
        return Ok(body);
    }
    std::fs::read(&source)
        .with_context(|| format!("cannot read the request file {source:?}; to search, use --text"))
}

/// Returns the schema of the state that the query reads.
async fn read_schema(
    tenant: &TenantClient,
    mut at_position: Option<Position>,
    at_time: Option<String>,
) -> Result<Schema> {
    if at_time.is_some() {
        let queries = vec![CountQuery::default().into()];
        at_position = Some(
            tenant.query(QueryRequest { at_time, queries, ..Default::default() }).await?.position,
        );
    }
    if let Some(position) = at_position {
        match tenant.describe_at(position).await {
            // Only the snapshot of an earlier page can still have `position`. It answers only the
            // same search, so the query fails if the present schema selects other fields.
            Err(error) if error.get_code() == Some(ErrorCode::SnapshotExpired) => {}
            result => return Ok(result?.schema),
        }
    }
    Ok(tenant.describe().await?.schema)
}

/// Only a search awaits `schema`.
async fn build_request(
    flags: QueryFlags,
    schema: impl Future<Output = Result<Schema>>,
) -> Result<QueryRequest> {
    let QueryFlags {
        text, vector, vector_field, id: ids, count, mut filter, limit, select, ..
    } = flags;
    let QueryFlags { vector_id, offset, boost, snippets, group_by, prefix, fuzzy, .. } = flags;
    let has_vector = vector.is_some() || vector_id.is_some();
    let query: Query = if text.is_some() || has_vector {
        let schema = schema.await?;
        let text = text.map(|text| build_text_query(&schema, text)).transpose()?;
        let text = text.map(|text| TextQuery { prefix, fuzzy, ..text });
        let vector = has_vector
            .then(|| build_vector_query(&schema, vector_field, vector, vector_id))
            .transpose()?;
        let snippets = snippets.map(|fields| SnippetOptions { fields, length: None });
        // A top-level filter could hide the row of --vector-id itself.
        let filter = filter.take_if(|_| vector.as_ref().is_some_and(|vector| vector.id.is_some()));
        SearchQuery {
            text,
            vector,
            filter,
            limit,
            // A first page without an offset has another ranking, and keeps no snapshot.
            offset: offset.or(Some(0)),
            boost,
            snippets,
            select,
            ..Default::default()
        }
        .into()
    } else if count {
        CountQuery { group_by, limit, ..Default::default() }.into()
    } else if ids.is_empty() {
        ScanQuery { limit: limit.or(Some(10)), select, ..Default::default() }.into()
    } else {
        GetQuery { ids, limit, select }.into()
    };
    Ok(QueryRequest { filter, queries: vec![query], ..Default::default() })
}

fn build_text_query(schema: &Schema, query: String) -> Result<TextQuery> {
    ensure!(!schema.text.is_empty(), "--text needs a text field, but the tenant declares none");
    let fields = schema.text.keys().map(|name| (name.clone(), 1.0)).collect();
    Ok(TextQuery { fields: Some(fields), query, ..Default::default() })
}

fn build_vector_query(
    schema: &Schema,
    field: Option<String>,
    text: Option<String>,
    id: Option<String>,
) -> Result<VectorQuery> {
    let names: Vec<&String> = schema.vectors.keys().collect();
    let field = match (field, names.as_slice()) {
        (Some(field), _) => field,
        (None, &[name]) => name.clone(),
        (None, _) => {
            bail!("the search needs --vector-field; the tenant's vector fields are {names:?}")
        }
    };
    let value = match text {
        Some(text) if text.trim_start().starts_with('[') => {
            serde_json::from_str(&text).context("--vector is not a JSON array")?
        }
        text => text.into(),
    };
    Ok(VectorQuery { field, value, id, ..Default::default() })
}

fn print_result(result: QueryResult) -> io::Result<()> {
    if let Some(mut rows) = result.rows {
        for row in &mut rows {
            let snippets = row.snippets.take().into_iter().flatten();
            row.fields.extend(snippets.map(|(name, snippet)| (name, snippet.text.into())));
        }
        print_rows(&rows)?;
    }
    if let Some(edges) = result.edges {
        let rows = (edges.into_iter()).map(|edge| {
            vec![edge.source, edge.label, edge.target, Value::from(edge.fields).to_string()]
        });
        print_table(["source", "label", "target", "fields"], rows)?;
    }
    if let Some(groups) = result.groups.filter(|groups| !groups.is_empty()) {
        print_groups(&groups)?;
    }
    if let Some(error_bound) = result.error_bound {
        writeln!(io::stdout(), "error bound {error_bound}")?;
    }
    if let Some(count) = result.count {
        writeln!(io::stdout(), "count {count}")?;
    }
    if result.truncated || result.next_cursor.is_some() {
        writeln!(io::stdout(), "more results exist beyond the limit")?;
    }
    Ok(())
}

fn print_rows(rows: &[ResultRow]) -> io::Result<()> {
    let field_names: BTreeSet<&str> =
        rows.iter().flat_map(|row| row.fields.keys().map(String::as_str)).collect();
    let score_column = rows.first().and_then(|row| row.score).map(|_| "score");
    let path_column = rows.first().and_then(|row| row.path.as_ref()).map(|_| "path");
    let header = ["id"].into_iter().chain(score_column).chain(path_column);
    let format_row = |row: &ResultRow| {
        let format_field =
            |name: &&str| row.fields.get(*name).map(format_value).unwrap_or_default();
        ([row.id.clone()].into_iter())
            .chain(row.score.map(|score| format!("{score:.4}")))
            .chain(row.path.as_ref().map(|path| path.join(" > ")))
            .chain(field_names.iter().map(format_field))
            .collect()
    };
    print_table(header.chain(field_names.iter().copied()), rows.iter().map(format_row))
}

/// The groups of a `count` have a value, and those of an `aggregate` have a key and metrics.
fn print_groups(groups: &[ResultGroup]) -> io::Result<()> {
    let metric_names: BTreeSet<&str> = groups
        .iter()
        .flat_map(|group| group.metrics.iter().flatten())
        .map(|(name, _)| name.as_str())
        .collect();
    let has_keys = groups.iter().any(|group| group.key.is_some());
    let header = [if has_keys { "key" } else { "value" }, "count"];
    let format_group = |group: &ResultGroup| {
        let key = group.key.clone().map(Value::Array);
        let format_metric = |name: &&str| {
            group
                .metrics
                .as_ref()
                .and_then(|metrics| metrics.get(*name))
                .map(format_value)
                .unwrap_or_default()
        };
        ([format_value(key.as_ref().unwrap_or(&group.value)), group.count.to_string()].into_iter())
            .chain(metric_names.iter().map(format_metric))
            .collect()
    };
    print_table(
        header.into_iter().chain(metric_names.iter().copied()),
        groups.iter().map(format_group),
    )
}

fn format_value(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
