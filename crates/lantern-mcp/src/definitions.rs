//! The names, descriptions and argument schemas that a model sees.

use rmcp::model::{Tool, ToolAnnotations, object};
use serde_json::{Value, json};

const FILTER_DESCRIPTION: &str = r#"All entries must hold, as in {"year": {"$gte": 2020}, "author.name": "Ann"}. Operators on a field: $eq, $ne, $in, $nin, $gt, $gte, $lt, $lte, $prefix, $exists, and $match for words in a text field. Combine filters with {"$and": [...]}, {"$or": [...]} and {"$not": {...}}. A condition on an array holds if it holds for an element. "$id" is the row's id."#;

pub(crate) fn list_tools() -> Vec<Tool> {
    let describe_strings = |description| json!({"type": "array", "items": {"type": "string"}, "description": description});
    let filter = json!({"type": "object", "description": FILTER_DESCRIPTION});
    let select = describe_strings("The fields to return. The default is all but the vectors.");
    let limit =
        json!({"type": "integer", "minimum": 1, "description": "The most results to return."});
    let search = json!({
        "text": {"type": "string", "description": "Words to rank the rows by, with BM25."},
        "text_fields": describe_strings("The text fields to search. The default is all."),
        "similar_to": {"type": "string", "description": "The id of a row, to rank the others by the similarity of their vectors."},
        "vector_field": {"type": "string", "description": "The vector field for similar_to, if there are several."},
        "cursor": {"type": "string", "description": "The next_cursor of the same call, for its next rows. Only a call without text and similar_to has one."},
        "filter": filter, "select": select, "limit": limit,
    });
    let step = json!({"type": "object", "properties": {
        "direction": {"type": "string", "enum": ["out", "in", "both"]},
        "label": {"type": "string", "description": "Follows only edges with this label."},
        "filter": {"type": "object", "description": "Enters only rows that match this filter, written as in `search`."},
        "max_depth": {"type": "integer", "minimum": 1, "description": "Repeats the step up to this many times."},
    }});
    let traverse = json!({
        "start": describe_strings("The ids to start from."),
        "steps": {"type": "array", "items": step, "minItems": 1},
        "select": select, "limit": limit,
    });
    let interval = json!({"type": "object", "required": ["field", "interval"], "properties": {
        "field": {"type": "string"},
        "interval": {"type": "string", "enum": ["hour", "day", "week", "month", "year"]},
    }});
    let aggregate = json!({
        "group_by": {"type": "array", "items": {"anyOf": [{"type": "string"}, interval]}, "description": "Up to four fields. Without any, all rows are one group."},
        "metrics": {"type": "object", "description": r#"Results by name, as in {"total": {"sum": "tokens"}}. The functions are sum, avg, min, max and distinct."#},
        "cursor": {"type": "string", "description": "The next_cursor of the same call, for its next groups."},
        "filter": filter, "limit": limit,
    });
    vec![
        create_tool(
            "describe",
            "Returns the number of rows, the searchable fields, and samples of rows and edges.",
            json!({}),
            &[],
        ),
        create_tool(
            "search",
            "Returns the best rows for `text`, for `similar_to`, or for both. With neither, it lists the rows that match `filter`.",
            search,
            &[],
        ),
        create_tool(
            "get",
            "Returns the rows with these ids.",
            json!({"ids": describe_strings("Row ids."), "select": select}),
            &["ids"],
        ),
        create_tool(
            "traverse",
            "Follows edges in steps. Returns the rows at which the last step ends, each with a shortest path.",
            traverse,
            &["start", "steps"],
        ),
        create_tool(
            "aggregate",
            "Counts the matching rows in groups, and computes exact metrics of each group.",
            aggregate,
            &[],
        ),
    ]
}

fn create_tool(
    name: &'static str,
    description: &'static str,
    properties: Value,
    required: &[&str],
) -> Tool {
    let schema = json!({"type": "object", "properties": properties, "required": required, "additionalProperties": false});
    Tool::new(name, description, object(schema))
        .with_annotations(ToolAnnotations::new().read_only(true).open_world(false))
}
