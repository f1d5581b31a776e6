//! The requests that Lantern gets, as a library and as a server.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::dataset::{DIMENSION_COUNT, Dataset, Filter, LIMIT, Query, Vector};
use crate::report::{FILTERS, Reporter};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Vector,
    Text,
    AllTerms,
    Phrase,
    Hybrid,
    /// The reference for `Hybrid`.
    ExactHybrid,
}

pub fn create_schema() -> Value {
    json!({
        "vectors": {"embedding": {"dimensions": DIMENSION_COUNT, "metric": "cosine"}},
        "text": {"body": {"language": "english"}},
    })
}

pub fn format_id(row: usize) -> String {
    format!("{row:08}")
}

pub fn encode_vector(vector: &Vector) -> Vec<u8> {
    vector.map(f32::to_le_bytes).as_flattened().to_vec()
}

pub fn create_fields(dataset: &Dataset, row: usize) -> Value {
    json!({
        "body": dataset.generate_body(row),
        "permille": dataset.get_permille(row),
        "topic": dataset.topics[row],
    })
}

/// The result has ids and scores only, like that of the peers, except in a hybrid search.
pub fn create_query(query: &Query, kind: Kind, filter: Filter) -> String {
    let mut search = json!({"type": "search", "limit": LIMIT});
    if kind != Kind::Hybrid {
        search["select"] = json!([]);
    }
    if matches!(kind, Kind::Vector | Kind::Hybrid | Kind::ExactHybrid) {
        let value = BASE64_STANDARD.encode(encode_vector(&query.vector));
        search["vector"] =
            json!({"field": "embedding", "value": value, "exact": kind == Kind::ExactHybrid});
    }
    if kind != Kind::Vector {
        let mode = match kind {
            Kind::AllTerms => "all",
            Kind::Phrase => "phrase",
            _ => "any",
        };
        search["text"] = json!({"field": "body", "query": query.text, "match": mode});
    }
    match filter {
        Filter::None => {}
        Filter::Permille(limit) => search["filter"] = json!({"permille": {"$lt": limit}}),
        Filter::OtherTopic => search["filter"] = json!({"topic": query.other_topic}),
    }
    json!({"min_position": 0, "queries": [search]}).to_string()
}

/// Takes every measurement on warm caches. `send` answers the body of a query request.
pub fn measure_warm_queries(
    reporter: &Reporter,
    get_cpu_time: impl Fn() -> Duration,
    send: impl Fn(String) -> anyhow::Result<Vec<usize>>,
) -> anyhow::Result<()> {
    for kind in [Kind::Vector, Kind::Text, Kind::AllTerms, Kind::Phrase, Kind::Hybrid] {
        for (filter_index, filter) in FILTERS.into_iter().enumerate() {
            if kind == Kind::Vector
                || filter_index == 0
                || (kind, filter_index) == (Kind::Hybrid, 2)
            {
                let case = format!("{kind:?}, filter {filter:?}");
                let search = |query: &Query| send(create_query(query, kind, filter));
                reporter.measure(
                    &case,
                    (kind == Kind::Vector).then_some(filter_index),
                    &get_cpu_time,
                    search,
                )?;
            }
        }
    }
    reporter.measure_agreement("Hybrid against exact", |query| {
        let search = |kind| send(create_query(query, kind, Filter::None));
        Ok([search(Kind::Hybrid)?, search(Kind::ExactHybrid)?])
    })
}
