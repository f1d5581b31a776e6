//! A store that locks the key of an unfinished PUT, as MinIO does until its idle timeout.

use std::time::Duration;

use lantern_bucket::{RequestKind, simulated::MemoryBucket};
use lantern_log::Slot;
use tokio::time::{Instant, sleep};

use crate::{gate::Stage, harness::*};

/// The slot has an acknowledged record, and the lock is that of its hedge. No protocol can pass it
/// (journal/keys-that-do-not-answer.md), so the takeover must only follow the end of the lock.
/// After 30 s the read itself would time out, and only a node repeats the takeover then; see
/// `takeover_follows_the_end_of_a_lock_that_outlasts_its_reads`.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the takeover has waited for a lock of 20s")]
async fn locked_slot_blocks_no_takeover() {
    for lock_duration in [5, 20].map(Duration::from_secs) {
        let [old, new] = start_nodes(&MemoryBucket::default());
        let log = old.create_tenant("t").await;
        commit_text(&log, "a").await.unwrap();
        old.process.kill();
        let key = old.stream.get_id().get_slot_key(Slot(0));
        let gates = [RequestKind::Get, RequestKind::Put]
            .map(|kind| new.backend.add_gate(kind, &key, Stage::BeforeEffect));
        let start_time = Instant::now();
        let ((_, texts), ()) = tokio::join!(new.take_over("t"), async {
            sleep(lock_duration).await;
            gates.iter().for_each(|gate| gate.open());
        });
        let outage = start_time.elapsed();
        assert_eq!(texts, ["a"]);
        assert!(outage < lock_duration + Duration::from_secs(2), "{outage:?}");
        assert!(
            outage < Duration::from_secs(10),
            "known issue: the takeover has waited for a lock of {lock_duration:?}"
        );
    }
}
