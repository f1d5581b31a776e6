//! Keeps row ids and values out of the stored errors of aborted commits.
//!
//! The outcome of a request id survives every purge. A retry has the same content as the first
//! attempt, so it supplies what was left out.

use lantern_api::{ApiError, CommitRequest, ErrorCode, FieldUpdates, Operation, Precondition};
use lantern_run::TenantSchema;
use serde_json::Value;

use crate::{
    field_validation::{
        FIELD_INDEX_KEY, FIELD_SEPARATOR, append_field_name, check_declared_values,
    },
    record::RequestOutcome,
};

/// Stands for `row "<id>"` in a stored message.
const ROW_PLACEHOLDER: &str = "a row";

/// `error.message` starts with its location, such as `operations[2]: `. Messages put ids in double
/// quotes, and only those of `invalid_request` show values.
pub(super) fn redact_error(error: &ApiError) -> ApiError {
    let (location, cause) = error.message.split_once(": ").unwrap_or_default();
    let message = match cause.rsplit_once('"') {
        _ if error.details.contains_key(FIELD_INDEX_KEY) => {
            error.message.split(FIELD_SEPARATOR).take(1).collect()
        }
        _ if error.code == ErrorCode::InvalidRequest => format!("{location}: a value is invalid"),
        Some((_, suffix)) => format!("{location}: {ROW_PLACEHOLDER}{suffix}"),
        None => error.message.clone(),
    };
    let mut error = ApiError { message, ..error.clone() };
    error.details.get_mut("id").map(Value::take);
    error
}

/// Returns the redacted form of an encoded abort. Earlier releases stored the whole error.
pub(crate) fn redact_outcome(outcome: &[u8]) -> Option<Vec<u8>> {
    if RequestOutcome::is_commit(outcome) {
        return None;
    }
    let mut output = Vec::new();
    RequestOutcome::decode(outcome).ok()?.encode(&mut output);
    Some(output)
}

/// Returns the stored `error` of `request` with the id and the values that `request` names.
pub(crate) fn complete_error(
    mut error: ApiError,
    request: &CommitRequest,
    schema: &TenantSchema,
) -> ApiError {
    let location = error.message.split(": ").next().unwrap_or_default().to_owned();
    let parse_index = |key| location.strip_prefix(key)?.strip_suffix(']')?.parse::<usize>().ok();
    let precondition =
        parse_index("preconditions[").and_then(|index| request.preconditions.get(index));
    let operation = parse_index("operations[").and_then(|index| request.operations.get(index));
    if let Some(index) = error.details.get(FIELD_INDEX_KEY) {
        let mut names = operation
            .and_then(Operation::get_updates)
            .into_iter()
            .flat_map(FieldUpdates::iterate_names);
        let name = index.as_u64().and_then(|index| names.nth(index as usize));
        error.message = append_field_name(&error.message, name.map_or("", String::as_str));
        return error;
    }
    let (id, fields) = match (precondition, operation) {
        (Some(Precondition::Row { id, .. }), _) => (Some(id), None),
        (_, Some(Operation::Upsert(upsert))) => (Some(&upsert.id), Some(&upsert.fields)),
        (_, Some(Operation::Patch(patch))) => (Some(&patch.id), Some(&patch.set)),
        (_, Some(Operation::PatchWhere(patch))) => (None, Some(&patch.set)),
        _ => (None, None),
    };
    if let Some(id) = id {
        let row = format!("{location}: row {id:?}");
        error.message = error.message.replace(&format!("{location}: {ROW_PLACEHOLDER}"), &row);
        error.details.entry("id").and_modify(|value| *value = id.as_str().into());
    }
    if error.code == ErrorCode::InvalidRequest
        && let Some(Err(cause)) = fields.map(|fields| check_declared_values(schema, fields))
    {
        error.message = cause.with_location(location).message;
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outcome_of_an_earlier_release_is_redacted_once() {
        let message = r#"preconditions[0]: row "secret: \"secret" is absent"#;
        let error =
            ApiError::new(ErrorCode::PreconditionFailed, message).with_detail("id", "secret");
        let outcome =
            redact_outcome(&[vec![1], serde_json::to_vec(&error).unwrap()].concat()).unwrap();
        let text = String::from_utf8_lossy(&outcome);
        assert!(text.contains("preconditions[0]: a row is absent") && !text.contains("secret"));
        assert_eq!(redact_outcome(&outcome), Some(outcome));
    }
}
