//! Which commits are sequenced straight from their bodies. Every other test sends its commits to that
//! path first.

use lantern_api::*;
use lantern_tenant::{SequencedCommit, TenantError};
use serde_json::{Value, json};

use crate::support::*;

fn sequence_upsert(
    owner: &Owner,
    request_id: &str,
    fields: Value,
) -> Option<Result<SequencedCommit, TenantError>> {
    let body = json!({"request_id": request_id, "operations": [upsert("a", fields)]}).to_string();
    owner.tenant.sequence_blind_write(body.as_bytes(), u64::MAX)
}

#[lantern_virtual_time::test]
async fn new_id_is_sequenced_and_a_used_one_is_declined_wherever_its_record_is() {
    let mut owner = Owner::create().await;
    let (request_id, fields) = (owner.create_request_id(), json!({"embedding": [1, 2]}));
    let commit = sequence_upsert(&owner, &request_id, fields.clone()).unwrap().unwrap();
    assert!(sequence_upsert(&owner, &request_id, fields.clone()).is_none());
    assert_eq!(owner.tenant.confirm_commit(commit).await.unwrap().position, Position(1));
    for stage in 0..4 {
        match stage {
            0 | 3 => owner = owner.take_over().await,
            1 => drop(owner.read_rows().await),
            _ => drop(owner.tenant.checkpoint().await.unwrap()),
        }
        assert!(sequence_upsert(&owner, &request_id, fields.clone()).is_none(), "stage {stage}");
        assert_eq!(owner.tenant.get_log().get_last_position(), Position(1));
    }
    sleep_seconds(1).await;
    assert!(sequence_upsert(&owner, &owner.create_request_id(), fields).unwrap().is_ok());
}

#[lantern_virtual_time::test]
async fn only_a_sequenced_commit_uses_the_rate_quota() {
    let owner = Owner::create().await;
    let update = parse(json!({"quotas": {"commits_per_second": 1}}));
    owner.tenant.update_settings(update, u64::MAX).await.unwrap();
    assert!(sequence_upsert(&owner, "aborted", json!({"embedding": [1]})).is_none());
    assert!(sequence_upsert(&owner, "first", json!({})).unwrap().is_ok());
    let error = get_api_error(sequence_upsert(&owner, "second", json!({})).unwrap().map(drop));
    assert_eq!(error.details["quota"], "commits_per_second");
}
