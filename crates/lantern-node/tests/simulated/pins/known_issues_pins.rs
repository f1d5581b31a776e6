//! Limits of what a tenant remembers about pins. Each test is expected to fail.

use lantern_api::TenantOperation::*;

use super::{create_pin, create_uuid, read_unix_seconds, start_cluster};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a new pin id counts as forgotten")]
async fn client_with_a_slow_clock_can_create_a_single_use_pin() {
    let cluster = start_cluster().await;
    let start_seconds = read_unix_seconds(&cluster).await;
    for id in (0..1100).map(|index| create_uuid(start_seconds, index)) {
        create_pin(&cluster, &id, 3600).await;
        cluster.call_operation(0, "lab", DeletePin { id }).await;
    }
    let id = create_uuid(start_seconds - 60, 0);
    let reply = create_pin(&cluster, &id, 3600).await;
    assert_eq!(reply["id"], id, "known issue: a new pin id counts as forgotten");
}
