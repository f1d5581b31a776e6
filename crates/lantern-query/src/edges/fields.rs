//! Reads the values of one field from the stored JSON of an edge.

use lantern_api::{MAX_FIELDS_DEPTH, parse_json, quote_excessive_nesting, visit_stored_members};
use lantern_index::attribute::collect_path_values;
use lantern_run::DecodeError;
use serde_json::Value;

/// Calls `visit` with each value at `path` in the object `json`, including the elements of arrays.
pub(crate) fn visit_edge_values(
    json: &[u8],
    path: &str,
    mut visit: impl FnMut(&Value),
) -> Result<(), DecodeError> {
    // The usual case is a number in a top-level field, for which nothing else has to be parsed.
    let mut member = None;
    let find_member = |name: std::borrow::Cow<str>, _, value| {
        member = member.or((name == path).then_some(value));
    };
    if !path.contains('.') && visit_stored_members(json, find_member).is_some() {
        let Some(member) = member else { return Ok(()) };
        if let Ok(number) = member.parse() {
            visit(&Value::Number(number));
            return Ok(());
        }
    }
    let quoted = quote_excessive_nesting(json, MAX_FIELDS_DEPTH);
    let fields = parse_json(quoted.as_deref().unwrap_or(json))
        .map_err(|_| DecodeError("fields are not JSON"))?;
    collect_path_values(&fields, path).into_iter().for_each(visit);
    Ok(())
}
