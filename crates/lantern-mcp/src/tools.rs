//! Turns each call of a tool into a query. The node validates it, so its errors are those of the API.

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{ErrorCode, Fields, QueryResult, Schema, abbreviate_text, parse_request};
use lantern_client::TenantClient;
use serde::Deserialize;
use serde_json::{Value, json};

/// A result enters the model's context, where this is about 25,000 tokens.
const MAX_RESULT_BYTES: usize = 100_000;
const DEFAULT_ROW_LIMIT: usize = 10;
const DEFAULT_GROUP_LIMIT: usize = 100;
const SAMPLE_COUNT: usize = 3;
/// The fields of three rows and three edges then take less than half of a result.
const MAX_SAMPLE_BYTES: usize = 8000;

pub(crate) struct Tools {
    pub tenant: TenantClient,
    pub default_text_fields: Vec<String>,
}

#[derive(Deserialize)]
struct SearchArguments {
    text: Option<String>,
    text_fields: Option<Vec<String>>,
    similar_to: Option<String>,
    vector_field: Option<String>,
    /// The keys that the query takes unchanged.
    #[serde(flatten)]
    query: Fields,
}

impl Tools {
    /// Returns the JSON of the result of the tool `name`.
    pub async fn call_tool(&self, name: &str, arguments: Fields) -> Result<String> {
        let result = match name {
            "describe" => self.describe_tenant().await?,
            "search" => json!(self.search_rows(serde_json::from_value(arguments.into())?).await?),
            _ => json!(self.run_query(name, arguments).await?),
        }
        .to_string();
        ensure!(
            result.len() <= MAX_RESULT_BYTES,
            "the result has {} bytes, and the maximum is {MAX_RESULT_BYTES}; lower `limit`, or name fewer fields in `select`",
            result.len()
        );
        Ok(result)
    }

    async fn run_query(&self, query_type: &str, mut query: Fields) -> Result<QueryResult> {
        query.insert("type".into(), query_type.into());
        if query_type != "get" {
            let limit =
                if query_type == "aggregate" { DEFAULT_GROUP_LIMIT } else { DEFAULT_ROW_LIMIT };
            query.entry("limit").or_insert(limit.into());
        }
        let request = parse_request(json!({"queries": [query]}).to_string().as_bytes())?;
        self.tenant.query(request).await?.results.pop().context("the reply has no result")
    }

    /// Returns `None` if the token may only send queries.
    async fn read_schema(&self) -> Result<Option<Schema>> {
        match self.tenant.describe().await {
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => Ok(None),
            result => Ok(Some(result?.schema)),
        }
    }

    async fn describe_tenant(&self) -> Result<Value> {
        let sample_query = Fields::from_iter([("limit".into(), SAMPLE_COUNT.into())]);
        let mut samples = json!({
            "rows": self.run_query("scan", sample_query.clone()).await?.rows,
            "edges": self.run_query("edges", sample_query).await?.edges,
        });
        abbreviate_value(&mut samples);
        for kind in ["rows", "edges"] {
            let records = samples[kind].as_array_mut().into_iter().flatten();
            records.filter_map(|record| record.get_mut("fields")).for_each(limit_sample_size);
        }
        let schema = self.read_schema().await?;
        Ok(json!({
            "row_count": self.run_query("count", Fields::new()).await?.count,
            "text_fields": self.list_text_fields(schema.as_ref()),
            "vector_fields": schema.as_ref().map(|schema| Vec::from_iter(schema.vectors.keys())),
            "samples": samples,
        }))
    }

    fn list_text_fields(&self, schema: Option<&Schema>) -> Vec<String> {
        match schema.filter(|_| self.default_text_fields.is_empty()) {
            Some(schema) => schema.text.keys().cloned().collect(),
            None => self.default_text_fields.clone(),
        }
    }

    async fn search_rows(&self, arguments: SearchArguments) -> Result<QueryResult> {
        let SearchArguments { text, text_fields, similar_to, vector_field, mut query } = arguments;
        if text.is_none() && similar_to.is_none() {
            return self.run_query("scan", query).await;
        }
        let needs_schema =
            (text.is_some() && text_fields.is_none() && self.default_text_fields.is_empty())
                || (similar_to.is_some() && vector_field.is_none());
        let schema = if needs_schema { self.read_schema().await? } else { None };
        if let Some(text) = text {
            let names = text_fields.unwrap_or_else(|| self.list_text_fields(schema.as_ref()));
            ensure!(!names.is_empty(), "no text field is known; name one in `text_fields`");
            let weights = Value::from_iter(names.into_iter().map(|name| (name, 1)));
            query.insert("text".into(), json!({"query": text, "fields": weights}));
        }
        if let Some(id) = similar_to {
            let names = Vec::from_iter(schema.iter().flat_map(|schema| schema.vectors.keys()));
            let field = match (&vector_field, &names[..]) {
                (Some(name), _) | (None, &[name]) => name,
                _ => bail!("name a `vector_field`; the known ones are {names:?}"),
            };
            query.insert("vector".into(), json!({"field": field, "id": id}));
        }
        self.run_query("search", query).await
    }
}

/// Shortens the strings and the arrays in `value`, of which a sample only has to show the type.
fn abbreviate_value(value: &mut Value) {
    match value {
        Value::String(text) => *text = abbreviate_text(text).to_string(),
        Value::Array(elements) => {
            elements.truncate(SAMPLE_COUNT);
            elements.iter_mut().for_each(abbreviate_value);
        }
        Value::Object(members) => members.values_mut().for_each(abbreviate_value),
        _ => {}
    }
}

/// Omits members of the largest objects in `fields`, until it has at most [`MAX_SAMPLE_BYTES`].
fn limit_sample_size(fields: &mut Value) {
    let (all_fields, mut max_member_count) = (fields.clone(), MAX_SAMPLE_BYTES);
    while fields.to_string().len() > MAX_SAMPLE_BYTES {
        max_member_count /= 2;
        *fields = truncate_objects(&all_fields, max_member_count);
    }
}

fn truncate_objects(value: &Value, max_member_count: usize) -> Value {
    let truncate = |value| truncate_objects(value, max_member_count);
    match value {
        Value::Array(elements) => elements.iter().map(truncate).collect(),
        Value::Object(members) => {
            let omitted_count = members.len().saturating_sub(max_member_count);
            let note = ("…", format!("{omitted_count} more keys").into());
            (members.iter().take(max_member_count))
                .map(|(key, value)| (key.as_str(), truncate(value)))
                .chain((omitted_count > 0).then_some(note))
                .collect()
        }
        _ => value.clone(),
    }
}
