//! What the fuzz targets share. A target fails on a panic, an arithmetic overflow, a memory error,
//! an excessive allocation or a timeout.
//!
//! Targets recompute checksums, because otherwise almost no input would get past them.

#[path = "../../crates/lantern-snapshot/tests/snapshot/fixture.rs"]
pub mod fixture;
#[path = "../../crates/lantern-snapshot/tests/snapshot/mutation.rs"]
pub mod mutation;

use std::sync::LazyLock;

use lantern_api::{ApiError, ErrorCode, QueryRequest, TenantName, parse_request};
use lantern_query::{QueryContext, execute_request};
use lantern_snapshot::Snapshot;

use crate::fixture::{Fixture, block_on};
use crate::mutation::SampleCheckpoint;

/// Dereference it outside an async context, because building it starts a runtime.
pub static SAMPLE: LazyLock<SampleCheckpoint> = LazyLock::new(SampleCheckpoint::build);
pub static TENANT: LazyLock<TenantName> = LazyLock::new(|| TenantName::new("a").unwrap());

pub fn create_zero_stream_id() -> lantern_log::StreamId {
    serde_json::from_str("[0, 0]").unwrap()
}

/// Returns a log object with a valid envelope around `payload`.
pub fn wrap_payload(magic: &[u8; 4], payload: &[u8]) -> Vec<u8> {
    [magic, &1u32.to_le_bytes(), &crc_fast::crc32_iscsi(payload).to_le_bytes(), payload].concat()
}

pub async fn run_query(snapshot: &Snapshot, body: &[u8]) -> Result<(), ApiError> {
    let request: QueryRequest = parse_request(body)?;
    let context = QueryContext { tenant: &TENANT, memory_limit: 64 << 20, shards: &[] };
    execute_request(snapshot, &request, &context).await.map(drop)
}

/// Runs a query on the intact sample, where any error must be the client's.
pub fn query_sample(body: &[u8]) {
    let sample = &*SAMPLE;
    if parse_request::<QueryRequest>(body).is_err() {
        return;
    }
    block_on(async {
        let snapshot = sample.open(&Fixture::new(), sample.object.clone());
        if let Err(error) = run_query(&snapshot, body).await {
            assert!(!matches!(error.code, ErrorCode::Corruption | ErrorCode::Internal), "{error}");
        }
    });
}
