//! The limits of the API. Input past one of them gives `limit_exceeded`.

/// The size of a request body.
pub const MAX_REQUEST_BYTES: usize = 32 << 20;
/// The request line and the headers, which include the token.
pub const MAX_HEAD_BYTES: usize = 32 << 10;
/// The operations of a commit, and separately its preconditions.
pub const MAX_OPERATION_COUNT: usize = 10_000;
/// The commits of one batch.
pub const MAX_BATCH_COMMIT_COUNT: usize = 1000;
/// The queries of one request.
pub const MAX_QUERY_COUNT: usize = 32;
/// The tenants of one `POST /v1/query`.
pub const MAX_SEARCHED_TENANT_COUNT: usize = 16;
/// The fields in `group_by` of an aggregate.
pub const MAX_GROUP_FIELD_COUNT: usize = 4;
/// The `metrics` of an aggregate.
pub const MAX_METRIC_COUNT: usize = 32;
/// The resolved effects of a commit.
pub const MAX_EFFECT_BYTES: usize = 64 << 20;
/// The fields and vectors of a row, or the fields of an edge.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// A row id, an edge label or a declared field name.
pub const MAX_ID_BYTES: usize = 512;
/// A field name or dotted path in a filter or a query.
pub const MAX_PATH_BYTES: usize = 1024;
/// The length of a path in a filter times the number of its operators, if it has several.
pub const MAX_REPEATED_PATH_BYTES: usize = 16 * MAX_PATH_BYTES;
/// A request id.
pub const MAX_REQUEST_ID_BYTES: usize = 128;
/// The dimensions of a vector.
pub const MAX_DIMENSION_COUNT: usize = 8192;
/// The nesting of arrays and objects in a request body.
pub const MAX_JSON_DEPTH: usize = 64;
/// `offset` plus `limit`, `candidates` and the length of a list of ids.
pub const MAX_RESULT_COUNT: usize = 10_000;
/// The factors in the `boost` of a search.
pub const MAX_BOOST_COUNT: usize = 8;
/// `diversify.candidates`. The work grows with its square.
pub const MAX_DIVERSIFIED_ROW_COUNT: usize = 1000;
/// `max_rows` of `patch_where` and `delete_where`.
pub const MAX_AFFECTED_ROW_COUNT: usize = 100_000;
/// The fields in `increment`, `add` and `remove` of one operation.
pub const MAX_UPDATED_FIELD_COUNT: usize = 256;
/// The values in `add` and `remove` of one operation.
pub const MAX_UPDATE_VALUE_COUNT: usize = 10_000;
/// The hops of a traversal, summed over the `max_depth` of its steps.
pub const MAX_HOP_COUNT: usize = 8;
/// The size of a text query in bytes, times the number of fields that it searches.
pub const MAX_TEXT_QUERY_BYTES: usize = 64 << 10;
/// The tokens of a phrase query.
pub const MAX_PHRASE_TOKEN_COUNT: usize = 512;
/// The operators in one `$elemMatch` or `edge_filter`, which are evaluated without an index.
pub const MAX_VALUE_FILTER_OPERATOR_COUNT: usize = 256;
/// The size in bytes of the operand of `$match`.
pub const MAX_MATCH_BYTES: usize = 4096;
/// `snippets.length`, in code points.
pub const MAX_SNIPPET_LENGTH: usize = 10_000;
/// The words of a text query with `prefix` or `fuzzy`, summed over the fields that it searches.
pub const MAX_PATTERN_WORD_COUNT: usize = 128;
/// The size at which a page of results ends early.
pub const MAX_PAGE_BYTES: usize = 32 << 20;
/// The declared vector and text fields of a tenant.
pub const MAX_DECLARED_FIELD_COUNT: usize = 256;
/// `timeout_ms` of a query request.
pub const MAX_TIMEOUT_MS: u64 = 600_000;

/// Returns the size that [`MAX_ROW_BYTES`] limits. A vector component counts as 2 bytes, like its
/// shortest JSON, so that indexing a vector field cannot take a row past the limit.
pub fn measure_row_size(json_bytes: usize, vector_bytes: usize) -> usize {
    json_bytes + vector_bytes / 2
}
