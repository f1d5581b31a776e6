//! Promises of the history that do not hold. Each test is expected to fail at its last assertion.

use super::{TestTenant, reused_names::OLD_ID};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: an old owner drops the time of a deletion")]
async fn retention_of_an_inherited_history_starts_at_its_deletion() {
    let tenant = TestTenant::upgrade_fixture("late_reuse", 3005).await;
    // This is the rest of the retention of 4,000 s, and 15 minutes.
    sleep_seconds(1900).await;
    assert!(!tenant.is_stored(OLD_ID), "known issue: an old owner drops the time of a deletion");
}
