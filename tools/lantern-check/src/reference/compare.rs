//! Compares an engine's reply with the model's, allowing what the API leaves open.

use lantern_api::{QueryResponse, QueryResult, ResultRow};

use super::values::are_equal;

/// Scores are sums of f64 values, and the order of the terms is not specified.
const SCORE_TOLERANCE: f64 = 1e-9;

/// Returns a description of the first difference. Cursors are compared by presence, scores and
/// distances within rounding error, and paths by length. Rows whose scores differ only by
/// rounding may come in either order, or replace each other at the end of a result.
pub fn compare_responses(actual: &QueryResponse, expected: &QueryResponse) -> Result<(), String> {
    let get_shape = |response: &QueryResponse| (response.position, response.results.len());
    if get_shape(actual) != get_shape(expected) {
        let (actual, expected) = (get_shape(actual), get_shape(expected));
        return Err(format!("(position, result count) is {actual:?}, expected {expected:?}"));
    }
    for (index, (actual, expected)) in actual.results.iter().zip(&expected.results).enumerate() {
        if !are_results_equal(actual, expected) {
            let [actual, expected] =
                [actual, expected].map(|result| serde_json::to_string(result).unwrap_or_default());
            return Err(format!("result {index} is\n{actual}\nexpected\n{expected}"));
        }
    }
    Ok(())
}

fn are_results_equal(actual: &QueryResult, expected: &QueryResult) -> bool {
    let [actual_rest, expected_rest] = [actual, expected].map(|result| {
        let row_count = result.rows.as_ref().map(Vec::len);
        let QueryResult { edges, count, groups, next_cursor, truncated, .. } = result;
        serde_json::json!([row_count, edges, count, groups, next_cursor.is_some(), truncated])
    });
    let actual_rows = actual.rows.as_deref().unwrap_or_default();
    let expected_rows = expected.rows.as_deref().unwrap_or_default();
    are_equal(&actual_rest, &expected_rest)
        && actual_rows.iter().zip(expected_rows).enumerate().all(|(index, (row, counterpart))| {
            if (&row.id, &row.tenant) == (&counterpart.id, &counterpart.tenant) {
                return are_rows_equal(row, counterpart);
            }
            let same_id = expected_rows
                .iter()
                .find(|other| (&other.id, &other.tenant) == (&row.id, &row.tenant));
            is_reordered_by_rounding(index, actual_rows, expected_rows)
                && same_id.is_none_or(|same_id| are_rows_equal(row, same_id))
        })
}

/// Exact ties order by id, so another row is acceptable only if, on one side, the scores near
/// this rank are close without being identical.
fn is_reordered_by_rounding(index: usize, actual: &[ResultRow], expected: &[ResultRow]) -> bool {
    let score = expected[index].score;
    let is_near_tie = |row: &ResultRow| are_close(row.score, score) && row.score != score;
    are_close(actual[index].score, score) && actual.iter().chain(expected).any(is_near_tie)
}

fn are_rows_equal(actual: &ResultRow, expected: &ResultRow) -> bool {
    let get_path_shape =
        |row: &ResultRow| row.path.as_ref().map(|path| (path.len(), path.last().cloned()));
    (actual.version, &actual.fields, &actual.highlights, &actual.snippets)
        == (expected.version, &expected.fields, &expected.highlights, &expected.snippets)
        && are_close(actual.score, expected.score)
        && are_close(actual.distance, expected.distance)
        && get_path_shape(actual) == get_path_shape(expected)
}

fn are_close(actual: Option<f64>, expected: Option<f64>) -> bool {
    match (actual, expected) {
        (Some(actual), Some(expected)) => {
            (actual - expected).abs() <= SCORE_TOLERANCE * expected.abs().max(1.0)
        }
        _ => actual == expected,
    }
}
