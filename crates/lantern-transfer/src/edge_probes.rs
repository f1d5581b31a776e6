//! Tests whether edges exist, under a `queries_per_second` of 0.
//!
//! An edge has no precondition, but the filter of a commit can follow it. A probe is a commit that
//! always aborts, so it writes nothing. Its error names the first operation that has failed.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use lantern_api::{CommitRequest, ErrorCode, Outcome, parse_request};
use lantern_client::{Error, TenantClient, generate_request_id};
use serde_json::json;

use crate::{overload::OverloadRetries, stored_records::RecordChange};

/// Keeps a probe below nginx's default limit of 1 MiB, and below the limit of operations.
const MAX_PROBE_BYTES: usize = 512 << 10;
/// The JSON around the keys of one edge.
const EDGE_OVERHEAD_BYTES: usize = 256;

/// The source, the label and the target of an edge.
pub(crate) type EdgeKey = [String; 3];

/// Returns a change unless each of `edge_keys` exists. The fields of an edge are not compared.
pub(crate) async fn probe_edges(
    tenant: &TenantClient,
    retries: &OverloadRetries,
    edge_keys: &BTreeSet<EdgeKey>,
) -> Result<Option<RecordChange>> {
    let mut edge_keys = edge_keys.iter().peekable();
    while edge_keys.peek().is_some() {
        let (mut probed_keys, mut byte_count) = (Vec::new(), 0);
        while let Some(key) = edge_keys.next_if(|_| byte_count < MAX_PROBE_BYTES) {
            byte_count += EDGE_OVERHEAD_BYTES + 2 * json!(key).to_string().len();
            probed_keys.push(key);
        }
        let request = create_probe(&probed_keys)?;
        let result = retries.repeat_call(tenant, || tenant.commit(&request)).await;
        let error = match result.err().context("a commit that must abort has succeeded")? {
            Error::Api(error) if error.code == ErrorCode::LimitExceeded => error,
            error => return Err(error.into()),
        };
        // A traversal or the storage quota can exceed a limit too.
        if error.outcome != Outcome::Aborted || !error.message.contains("max_rows is 0") {
            return Ok(Some(RecordChange::Unknown));
        }
        if !error.message.starts_with(&format!("operations[{}]", request.operations.len() - 1)) {
            return Ok(Some(RecordChange::Deleted));
        }
    }
    Ok(None)
}

/// Returns a commit that fails at its last operation if all of the sorted `edge_keys` exist, and
/// otherwise at an earlier one. A deletion with a `max_rows` of 0 fails if its filter has a match.
fn create_probe(edge_keys: &[&EdgeKey]) -> Result<CommitRequest> {
    let create_guard = |filter| json!({"op": "delete_where", "filter": filter, "max_rows": 0});
    // A filter matches only rows, but an edge can end at an id without one.
    let mut operations = Vec::from_iter(
        edge_keys.iter().map(|[.., target]| json!({"op": "patch", "id": target, "create": true})),
    );
    for keys in edge_keys.chunk_by(|left, right| left[..2] == right[..2]) {
        let ([source, label, _], targets) =
            (keys[0], Vec::from_iter(keys.iter().map(|key| &key[2])));
        let is_reached = json!({"$reachable": {"start": [source], "steps": [{"label": label}]}});
        operations.push(create_guard(json!({"$id": {"$in": targets}, "$not": is_reached})));
    }
    operations.push(create_guard(json!({"$id": edge_keys[0][2]})));
    let request = json!({"request_id": generate_request_id(), "operations": operations});
    Ok(parse_request(request.to_string().as_bytes())?)
}
