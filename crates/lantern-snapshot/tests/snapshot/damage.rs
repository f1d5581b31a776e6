//! Damaged objects give typed errors, and hostile bytes with valid checksums give no panic.

use std::sync::LazyLock;

use bytes::Bytes;
use lantern_api::Position;
use lantern_run::{Direction, RunError};
use lantern_snapshot::{Snapshot, verify_state};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::fixture::{Fixture, block_on, create_scan};
use crate::mutation::{SampleCheckpoint, read_and_merge};

static SAMPLE: LazyLock<SampleCheckpoint> = LazyLock::new(SampleCheckpoint::build);

#[test]
fn missing_run_is_an_error_for_every_read() {
    let sample = &*SAMPLE;
    block_on(async {
        let fixture = Fixture::new();
        let snapshot =
            Snapshot::open(fixture.create_store(), sample.position, &sample.state).unwrap();
        let errors = [
            snapshot.get_rows(&["row-1"], &[]).await.err(),
            snapshot.scan_edges(&create_scan(Direction::Outgoing, None, 1)).await.err(),
            snapshot.find_request("request-1").await.err(),
            verify_state(snapshot.get_store().cache.get_bucket(), &sample.state).await.pop(),
        ];
        for error in errors {
            assert!(
                matches!(&error, Some(RunError::NotFound { key }) if *key == sample.key),
                "{error:?}"
            );
        }
    });
}

proptest! {
    #[test]
    fn changed_byte_is_reported_as_corruption(offset: usize, mask in 1u8..) {
        let sample = &*SAMPLE;
        let mut object = sample.object.to_vec();
        let offset = offset % object.len();
        object[offset] ^= mask;
        block_on(async {
            let fixture = Fixture::new();
            let bucket = fixture.create_store().cache.get_bucket().clone();
            sample.open(&fixture, sample.object.clone());
            assert!(verify_state(&bucket, &sample.state).await.is_empty());
            let snapshot = sample.open(&fixture, object.into());
            let errors = verify_state(&bucket, &sample.state).await;
            assert!(matches!(&errors[..], [RunError::Corrupt { key, .. }] if *key == sample.key));
            // A read either does not touch the damaged block or fails.
            match read_and_merge(&fixture, &snapshot).await {
                Ok(row_count) => assert_eq!(row_count, sample.row_count),
                Err(error) => assert!(matches!(error, RunError::Corrupt { .. }), "{error}"),
            }
        });
    }

    #[test]
    fn mutated_run_with_valid_checksums_is_read_or_rejected(mutations in vec(any::<(u8, u16, u8)>(), 1..4)) {
        let sample = &*SAMPLE;
        block_on(async {
            let fixture = Fixture::new();
            let snapshot = sample.open(&fixture, sample.mutate_object(&mutations));
            match read_and_merge(&fixture, &snapshot).await {
                Ok(row_count) => assert!(row_count <= sample.row_count),
                Err(error) => assert!(matches!(error, RunError::Corrupt { .. }), "{error}"),
            }
        });
    }

    #[test]
    fn mutated_state_is_opened_or_rejected(mutations in vec(any::<(usize, u8)>(), 1..4)) {
        let sample = &*SAMPLE;
        let mut state = sample.state.to_vec();
        mutations.into_iter().for_each(|(offset, byte)| state[offset % sample.state.len()] = byte);
        block_on(async {
            let fixture = Fixture::new();
            fixture.bucket.overwrite_object(&sample.key, Some(Bytes::clone(&sample.object)));
            let result = match Snapshot::open(fixture.create_store(), Position(1000), &state) {
                Ok(snapshot) => read_and_merge(&fixture, &snapshot).await,
                Err(error) => Err(error),
            };
            let is_rejected = match state[0] > sample.state[0] {
                true => matches!(result, Err(RunError::NewerFormat { .. })),
                false => matches!(result, Err(RunError::Corrupt { .. } | RunError::NotFound { .. })),
            };
            assert!(result.is_ok() || is_rejected, "{result:?}");
        });
    }
}
