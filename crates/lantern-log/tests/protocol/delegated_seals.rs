//! Several successors share the work of sealing one stream, and none depends on another.

use lantern_bucket::{RequestKind, simulated::MemoryBucket};
use lantern_log::Slot;
use tokio::time::timeout;

use crate::{gate::Stage, harness::*, lost_objects::*};

fn delegate_seals(node: &TestNode, delegate: &TestNode) {
    let log = delegate.log.clone();
    node.log.use_seal_delegate(Box::new(move |request| {
        let log = log.clone();
        Box::pin(async move { log.seal_for_peer(request).await.ok() })
    }));
}

#[lantern_virtual_time::test]
async fn successor_fences_the_writer_through_its_delegate_or_without_it() {
    for is_delegate_paused in [false, true] {
        let [old, delegate, new] = start_nodes(&MemoryBucket::default());
        let log = old.create_tenant("t").await;
        commit_texts(&log, &["a", "b"]).await;
        delegate_seals(&new, &delegate);
        if is_delegate_paused {
            delegate.process.pause();
        } else {
            new.backend.add_gate(RequestKind::Put, &old.get_slot_key(2), Stage::BeforeEffect);
        }
        let (_, records) = timeout(SETTLE_TIME, new.take_over("t")).await.unwrap();
        assert_eq!(records, ["a", "b"]);
        assert!(!log.holds_read_lease());
        assert_deposed(commit_text(&log, "stale").await);
    }
}

#[lantern_virtual_time::test]
async fn delegate_does_not_seal_the_slot_of_a_lost_segment_that_the_successor_knows_of() {
    let bucket = MemoryBucket::default();
    let [old, delegate, new] = start_nodes(&bucket);
    commit_records(&old.create_tenant("t").await, 10).await;
    bucket.overwrite_object(&old.get_slot_key(9), None);
    delegate_seals(&new, &delegate);
    new.log.use_reported_slots(|_| Slot(10));
    assert_eq!(recover_records(&new, "t").await, None);
    assert_eq!(bucket.inspect_object(&old.get_slot_key(9)), None);
}

#[lantern_virtual_time::test]
async fn successor_seals_the_stream_if_its_delegate_stops_after_creating_the_seal() {
    let [old, delegate, new] = start_nodes(&MemoryBucket::default());
    let log = old.create_tenant("t").await;
    commit_texts(&log, &["a", "b"]).await;
    delegate_seals(&new, &delegate);
    for _ in 0..8 {
        delegate.backend.add_gate(RequestKind::Put, "ends/", Stage::BeforeEffect);
    }
    let (_, records) = timeout(SETTLE_TIME, new.take_over("t")).await.unwrap();
    assert_eq!(records, ["a", "b"]);
    assert!(!log.holds_read_lease());
    assert_deposed(commit_text(&log, "stale").await);
}

#[lantern_virtual_time::test]
async fn successor_does_not_wait_for_its_put_of_an_end_record_that_another_has_sealed() {
    let [old, first, second] = start_nodes(&MemoryBucket::default());
    let _logs = [old.create_tenant("t").await, old.create_tenant("u").await];
    for _ in 0..8 {
        first.backend.add_gate(RequestKind::Put, "ends/", Stage::BeforeEffect);
    }
    let mut takeover = Box::pin(first.take_over("t"));
    assert!(is_blocked(&mut takeover).await);
    second.take_over("u").await;
    timeout(SETTLE_TIME, takeover).await.unwrap();
}
