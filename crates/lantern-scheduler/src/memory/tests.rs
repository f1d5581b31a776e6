use std::time::Duration;

use futures::FutureExt;
use lantern_api::ErrorCode;

use super::*;
use crate::{Class, SharedWork, run_in_class};

fn open_request(ledger: &MemoryLedger, tenant: &str) -> MemoryAccount {
    ledger.open_account(TenantKey::from_name(tenant), MemoryUse::Request)
}

fn reserve_until_refused(ledger: &MemoryLedger, tenant: &str, size: usize) -> Vec<Reservation> {
    (0..10_000).map_while(|_| open_request(ledger, tenant).reserve_bytes(size).ok()).collect()
}

#[test]
fn each_tenant_takes_half_of_what_the_others_leave() {
    let ledger = MemoryLedger::new(1_000_000);
    let reservations = ["a", "b", "c"].map(|tenant| reserve_until_refused(&ledger, tenant, 1000));
    assert_eq!(reservations.each_ref().map(Vec::len), [500, 250, 125]);
    drop(reservations);
    assert_eq!(ledger.get_total_bytes(), 0);
}

#[test]
fn memtable_reduces_free_memory_without_blocking_its_tenant() {
    let ledger = MemoryLedger::new(1_000_000);
    let account = ledger.open_account(TenantKey::from_name("a"), MemoryUse::Memtable);
    let _memtable = account.record_bytes(600_000);
    // Checkpoints own another 200,000 bytes.
    assert_eq!(reserve_until_refused(&ledger, "a", 1000).len(), 100);
}

#[test]
fn largest_request_grows_after_new_ones_are_refused() {
    let ledger = MemoryLedger::new(1_000_000);
    let mut largest = open_request(&ledger, "a").reserve_bytes(200_000).unwrap();
    let others = reserve_until_refused(&ledger, "a", 1000);
    assert_eq!(others.len(), 300);
    largest.grow(60_000).unwrap();
}

#[test]
fn request_that_can_never_fit_exceeds_the_limit() {
    let ledger = MemoryLedger::new(1_000_000);
    let account = open_request(&ledger, "a");
    let _reservation = account.reserve_bytes(600_000).unwrap();
    for byte_count in [1, usize::MAX] {
        assert_eq!(account.reserve_bytes(byte_count).err().unwrap().code, ErrorCode::LimitExceeded);
    }
    assert_eq!(ledger.get_total_bytes(), 600_000);
}

#[test]
fn transferred_bytes_are_released_with_the_account() {
    let ledger = MemoryLedger::new(1_000_000);
    let account = open_request(&ledger, "a");
    account.reserve_bytes(5000).unwrap().transfer_to_account(2000);
    assert_eq!(ledger.get_bytes(MemoryUse::Request), 2000);
    drop(account);
    assert_eq!(ledger.get_total_bytes(), 0);
}

#[test]
fn buffer_reserves_for_received_bytes_and_not_for_the_expected_length() {
    let ledger = MemoryLedger::new(1_000_000);
    let mut buffer = ReservedBuffer::new(&open_request(&ledger, "a"), Some(900_000));
    buffer.append_bytes(&[0; 5000]).unwrap();
    assert_eq!(ledger.get_total_bytes(), 8192);
    assert!(buffer.append_bytes(&vec![0; 800_000]).is_err());
    assert_eq!((buffer.get_length(), ledger.get_total_bytes()), (5000, 8192));
}

#[lantern_virtual_time::test]
async fn one_checkpoint_runs_on_a_full_ledger_and_others_wait_for_it_or_for_memory() {
    let ledger = MemoryLedger::new(1_000_000);
    let replies = open_request(&ledger, "a").record_bytes(1_000_000);
    let _merge = ledger.reserve_build(MemoryUse::Merge, 1000).now_or_never().unwrap();
    let reserve_checkpoint = || Box::pin(ledger.reserve_build(MemoryUse::Checkpoint, 70_000));
    let first = reserve_checkpoint().now_or_never().unwrap();
    let (mut second, mut third) = (reserve_checkpoint(), reserve_checkpoint());
    assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
    drop(first);
    let _second = second.await;
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut third).await.is_err());
    drop(replies);
    let _third = third.await;
    assert_eq!(ledger.get_bytes(MemoryUse::Checkpoint), 140_000);
}

#[lantern_virtual_time::test]
async fn small_checkpoints_run_together_on_a_full_ledger_up_to_a_sixteenth_of_it() {
    for (build_bytes, expected_count) in [(10, 64), (4000, 16), (32_000, 2), (33_000, 1)] {
        let ledger = MemoryLedger::new(1_024_000);
        let _replies = open_request(&ledger, "a").record_bytes(1_024_000);
        let reserve_checkpoint =
            |_| ledger.reserve_build(MemoryUse::Checkpoint, build_bytes).now_or_never();
        let builds = Vec::from_iter((0..100).map_while(reserve_checkpoint));
        assert_eq!(builds.len(), expected_count, "builds of {build_bytes} bytes");
    }
}

#[lantern_virtual_time::test]
async fn build_that_did_not_fit_takes_memory_that_is_freed_later_but_never_all() {
    for (build_bytes, expected_request_count) in [(400_000, 300), (5_000_000, 111)] {
        let ledger = MemoryLedger::new(1_000_000);
        let replies = open_request(&ledger, "a").record_bytes(1_000_000);
        let merge = ledger.reserve_build(MemoryUse::Merge, build_bytes).await;
        drop(replies);
        assert_eq!(reserve_until_refused(&ledger, "a", 1000).len(), expected_request_count);
        drop(merge);
        assert_eq!(reserve_until_refused(&ledger, "a", 1000).len(), 500);
    }
}

#[test]
fn large_requests_that_fill_a_share_grow_one_at_a_time() {
    let ledger = MemoryLedger::new(1000 << 20);
    let mut bodies = reserve_until_refused(&ledger, "a", 10 << 20);
    assert_eq!(bodies.len(), 50);
    for _ in 0..3 {
        let mut first = bodies.pop().unwrap();
        first.grow(200 << 20).unwrap();
        assert_eq!(bodies[0].grow(1).err().unwrap().code, ErrorCode::Overloaded);
        first.grow(40 << 20).unwrap();
        assert_eq!(first.grow(100 << 20).err().unwrap().code, ErrorCode::Overloaded);
        assert!(reserve_until_refused(&ledger, "b", 1 << 20).len() >= 125);
    }
}

#[lantern_virtual_time::test]
async fn merge_that_a_checkpoint_waits_for_runs_at_once_and_delays_no_other_checkpoint() {
    let ledger = MemoryLedger::new(1000);
    let reserve_build = |memory_use| {
        tokio::time::timeout(Duration::from_secs(1), ledger.reserve_build(memory_use, 2000))
    };
    let _merge = reserve_build(MemoryUse::Merge).await.unwrap();
    assert!(reserve_build(MemoryUse::Merge).await.is_err());
    let awaited_merge = run_in_class(Class::Checkpoint, reserve_build(MemoryUse::Merge));
    let _awaited_merge = awaited_merge.await.unwrap();
    assert!(reserve_build(MemoryUse::Checkpoint).await.is_ok());
}

fn record_memtables(ledger: &MemoryLedger, byte_count: usize) -> Reservation {
    ledger.open_account(TenantKey::NODE, MemoryUse::Memtable).record_bytes(byte_count)
}

fn start_builds(
    ledger: &MemoryLedger,
    memory_use: MemoryUse,
    byte_count: u64,
) -> Vec<BuildReservation> {
    (0..100).map_while(|_| ledger.reserve_build(memory_use, byte_count).now_or_never()).collect()
}

#[lantern_virtual_time::test]
async fn checkpoints_get_a_fifth_of_the_ledger_within_its_capacity_whatever_others_reserve() {
    let ledger = MemoryLedger::new(1_000_000);
    let _memtables = record_memtables(&ledger, 500_000);
    let _merges = start_builds(&ledger, MemoryUse::Merge, 10_000);
    let tenants = (0..20).map(|index| index.to_string());
    let _requests =
        Vec::from_iter(tenants.map(|tenant| reserve_until_refused(&ledger, &tenant, 1000)));
    assert_eq!(start_builds(&ledger, MemoryUse::Checkpoint, 50_000).len(), 4);
    let _checkpoints = start_builds(&ledger, MemoryUse::Checkpoint, 50_000);
    // Only the one merge that always runs may exceed the capacity.
    assert!(ledger.get_total_bytes() <= 1_010_000, "{}", ledger.get_total_bytes());
}

#[lantern_virtual_time::test]
async fn merges_leave_the_share_that_checkpoints_will_need() {
    let ledger = MemoryLedger::new(1_000_000);
    // Half of four fifths, and one merge that does not fit.
    assert_eq!(start_builds(&ledger, MemoryUse::Merge, 10_000).len(), 41);
}

#[lantern_virtual_time::test]
async fn handover_precedes_a_lagging_checkpoint_and_that_precedes_earlier_ones() {
    let ledger = MemoryLedger::new(1_000_000);
    let _replies = open_request(&ledger, "a").record_bytes(1_000_000);
    let order = parking_lot::Mutex::new(Vec::new());
    let run_build = async |name| {
        let _memory = ledger.reserve_build(MemoryUse::Checkpoint, 70_000).await;
        order.lock().push(name);
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    // This checkpoint starts to lag while it waits.
    let lagging_work = SharedWork::default();
    let donate_class = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        lagging_work.donate_class(Class::Commit)
    };
    let _outputs = tokio::join!(
        biased;
        run_build("first"),
        run_build("second"),
        lagging_work.attach_to(run_build("lagging")),
        run_in_class(Class::Log, run_build("handover")),
        donate_class,
    );
    assert_eq!(*order.lock(), ["first", "handover", "lagging", "second"]);
}
