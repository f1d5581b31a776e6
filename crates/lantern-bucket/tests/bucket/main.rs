//! Retries, hedges, priorities and conditional writes against the simulated store.

mod listing;
mod progress;
mod scheduling;
mod stalled_shards;

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use lantern_bucket::{
    Backend, BackendError, Bucket, CasOutcome, Condition, Connectivity, ErrorKind, Etag,
    FaultProfile, ListPage, ListRequest, MemoryBucket, Object, ObjectMetadata, Payload, Priority,
};
use lantern_runtime::Runtime;
use tokio::time::{Instant, sleep};

fn open_bucket(profile: FaultProfile, seed: u64) -> (MemoryBucket, Bucket) {
    let store = MemoryBucket::new(profile, seed);
    let bucket = store.open_bucket(&Runtime::new_simulated(seed));
    (store, bucket)
}

/// Each swap appends its nonce to the object, so the final content shows which swaps took effect.
#[lantern_virtual_time::test]
async fn swap_outcomes_agree_with_the_stored_history() {
    let profile = FaultProfile {
        lost_response_probability: 0.2,
        held_write_probability: 0.1,
        max_hold_ms: 2000.0,
        ..FaultProfile::HOSTILE
    };
    let mut outcome_counts = [0; 3];
    for seed in 0..20 {
        let (store, bucket) = open_bucket(profile, seed);
        let run_writer = async |writer: u32| {
            let mut outcomes = Vec::new();
            for round in 0..20 {
                let current = bucket.get("key", Priority::Log).await.unwrap();
                let nonce = format!("<{writer}.{round}>");
                let history = current.as_ref().map_or(&[][..], |object| &object.bytes);
                let bytes = [history, nonce.as_bytes()].concat().into();
                let expected = current.as_ref().map(|object| &object.etag);
                let outcome = bucket.compare_and_swap("key", expected, bytes, Priority::Log).await;
                outcomes.push((nonce, outcome.unwrap()));
            }
            outcomes
        };
        let outcomes = join_all((0..3).map(run_writer)).await.concat();
        let history = store.inspect_object("key").unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(store.inspect_object("key").unwrap(), history, "a final outcome changed");
        for (nonce, outcome) in outcomes {
            let is_stored = std::str::from_utf8(&history).unwrap().contains(&nonce);
            let (index, is_consistent) = match outcome {
                CasOutcome::Won(_) => (0, is_stored),
                CasOutcome::Lost { .. } => (1, !is_stored),
                CasOutcome::Unknown { .. } => (2, true),
            };
            assert!(is_consistent, "seed {seed}: {nonce} was reported as {outcome:?}");
            outcome_counts[index] += 1;
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 20), "{outcome_counts:?}");
}

#[lantern_virtual_time::test]
async fn creates_listings_and_deletes_complete_on_the_hostile_profile() {
    let (store, bucket) = open_bucket(FaultProfile::HOSTILE, 1);
    let keys: Vec<_> = (0..2500).map(|index| format!("objects/{index:04}")).collect();
    let start_time = Instant::now();
    let create =
        async |key: &String| bucket.create_unique(key, "value", Priority::Log).await.unwrap();
    join_all(keys.iter().map(create)).await;
    assert!(start_time.elapsed() < Duration::from_secs(5), "hedges must overtake held writes");
    assert_eq!(bucket.list("objects/", Priority::Query).await.unwrap(), [], "listings lag");
    sleep(Duration::from_secs(61)).await;
    let listed_objects = bucket.list("objects/", Priority::Query).await.unwrap();
    assert!(listed_objects.iter().map(|object| &object.key).eq(&keys));
    store.set_profile(FaultProfile { partial_delete_probability: 0.8, ..FaultProfile::HOSTILE });
    bucket.delete_many(&keys, Priority::Background).await.unwrap();
    assert_eq!(store.inspect_keys(""), [""; 0]);
    assert_eq!(bucket.list("objects/", Priority::Query).await.unwrap().len(), 2500, "listings lag");
}

#[lantern_virtual_time::test]
async fn operation_completes_soon_after_a_partition_heals_and_fails_if_it_does_not() {
    for seed in 0..20 {
        let (store, bucket) = open_bucket(FaultProfile::STANDARD, seed);
        store.set_connectivity(Connectivity::Unreachable);
        let error = bucket.get("key", Priority::Log).await.unwrap_err();
        assert_eq!((error.get_kind(), error.key.as_str()), (ErrorKind::Timeout, "key"));
        assert!(bucket.get_health().attempts_since_success > 5);
        let heal = async {
            sleep(Duration::from_secs(20)).await;
            store.set_connectivity(Connectivity::Connected);
            Instant::now()
        };
        let (result, heal_time) = tokio::join!(bucket.get("key", Priority::Log), heal);
        assert_eq!(result.unwrap(), None);
        assert!(heal_time.elapsed() < Duration::from_secs(3));
        assert_eq!(bucket.get_health().attempts_since_success, 0);
    }
}

#[lantern_virtual_time::test]
async fn late_response_does_not_hide_a_loss_of_the_bucket() {
    let mut profile = FaultProfile::NONE;
    (profile.read_latency.min_ms, profile.read_latency.max_ms) = (8000.0, 8000.0);
    let (store, bucket) = open_bucket(profile, 1);
    let partition = async {
        sleep(Duration::from_millis(100)).await;
        store.set_connectivity(Connectivity::RequestsLost);
    };
    assert_eq!(tokio::join!(bucket.get("key", Priority::Log), partition).0.unwrap(), None);
    assert_eq!(bucket.get_health().time_since_success.as_secs(), 5);
}

#[lantern_virtual_time::test]
async fn background_writes_yield_to_the_log_under_throttling() {
    let profile = FaultProfile { max_writes_per_second: 200.0, ..FaultProfile::STANDARD };
    let (_, bucket) = open_bucket(profile, 1);
    let deadline = Instant::now() + Duration::from_secs(30);
    let count_failures = async |priority| {
        let (mut failure_count, mut attempt_count) = (0, 0);
        while Instant::now() < deadline {
            failure_count += u32::from(bucket.try_create("key", "value", priority).await.is_err());
            attempt_count += 1;
        }
        f64::from(failure_count) / f64::from(attempt_count)
    };
    // Without back-off, these writers would send 560 requests a second, and 64% would fail.
    let background_writers = join_all([Priority::Background; 24].map(count_failures));
    let log_writers = join_all([Priority::Log; 4].map(count_failures));
    let (_, log_failure_ratios) = tokio::join!(background_writers, log_writers);
    assert!(log_failure_ratios.iter().all(|ratio| *ratio < 0.25), "{log_failure_ratios:?}");
}

#[lantern_virtual_time::test]
async fn latencies_follow_the_profiles() {
    let correlated = FaultProfile { latency_correlation: 0.9, ..FaultProfile::STANDARD };
    for (profile, expected_p50, expected_p99, is_correlated) in [
        (FaultProfile::STANDARD, 45.0, 128.0, false),
        (correlated, 45.0, 128.0, true),
        (FaultProfile::SLOW, 100.0, 195.0, false),
    ] {
        let store = MemoryBucket::new(profile, 1);
        // Requests start at fixed times; back-to-back requests would oversample the fast periods.
        let measure_latency = async |index: u64| {
            sleep(Duration::from_millis(50 * index)).await;
            let start_time = Instant::now();
            let _ = store.put("key", "".into(), Condition::None).await;
            start_time.elapsed().as_secs_f64() * 1000.0
        };
        let mut latencies = join_all((0..30_000).map(measure_latency)).await;
        let stays_on_side = |pair: &&[f64]| (pair[0] > expected_p50) == (pair[1] > expected_p50);
        assert_eq!(latencies.windows(2).filter(stays_on_side).count() > 18_000, is_correlated);
        latencies.sort_by(f64::total_cmp);
        for (actual, expected) in
            [(latencies[15_000], expected_p50), (latencies[29_700], expected_p99)]
        {
            assert!((actual / expected - 1.0).abs() < 0.07, "{actual} ms instead of {expected} ms");
        }
    }
}

#[lantern_virtual_time::test]
async fn correlated_profile_applies_a_write_in_the_last_tenth_of_its_latency() {
    let profile = FaultProfile { throttle_probability: 0.0, ..FaultProfile::CORRELATED };
    let store = MemoryBucket::new(profile, 1);
    for key in (0..200).map(|index| format!("key{index}")) {
        let start_time = Instant::now();
        let measure_effect_time = async {
            while store.inspect_object(&key).is_none() {
                sleep(Duration::from_millis(1)).await;
            }
            start_time.elapsed()
        };
        let (result, effect_time) =
            tokio::join!(store.put(&key, "".into(), Condition::None), measure_effect_time);
        result.unwrap();
        assert!(effect_time + Duration::from_millis(1) >= start_time.elapsed().mul_f64(0.9));
    }
}

#[lantern_virtual_time::test]
async fn correlated_profile_counts_each_deleted_key_as_a_write() {
    let keys = Vec::from_iter((0..1000).map(|index| format!("key{index}")));
    for (profile, expected_counts) in
        [(FaultProfile::STANDARD, 0..1), (FaultProfile::CORRELATED, 800..1501)]
    {
        let store = MemoryBucket::new(FaultProfile { throttle_probability: 0.0, ..profile }, 1);
        let results = join_all((0..5).map(|_| store.delete_many(&keys))).await;
        let failed_count: usize = results.into_iter().map(|result| result.unwrap().len()).sum();
        assert!(expected_counts.contains(&failed_count), "{failed_count} keys failed");
    }
}

/// A store that drops the conditions for which the function returns `true`.
struct LenientStore(MemoryBucket, fn(&Condition) -> bool);

#[async_trait]
impl Backend for LenientStore {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        self.0.put(key, payload, if self.1(&condition) { Condition::None } else { condition }).await
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        self.0.get(key, range).await
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        self.0.head(key).await
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        self.0.list_page(request).await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.0.delete_many(keys).await
    }
}

#[lantern_virtual_time::test]
async fn probe_refuses_exactly_the_stores_that_ignore_a_condition() {
    for seed in 0..200 {
        let probe = async |is_ignored| {
            let store = LenientStore(MemoryBucket::new(FaultProfile::HOSTILE, seed), is_ignored);
            let bucket = Bucket::new(Arc::new(store), Runtime::new_simulated(seed));
            bucket.probe_conditional_writes().await.map_err(|error| error.get_kind())
        };
        assert_eq!(probe(|_| false).await, Ok(()));
        assert_eq!(
            probe(|condition| *condition == Condition::Absent).await,
            Err(ErrorKind::Rejected)
        );
        assert_eq!(
            probe(|condition| *condition != Condition::Absent).await,
            Err(ErrorKind::Rejected)
        );
    }
}

#[lantern_virtual_time::test]
async fn abandoned_write_still_takes_effect() {
    let profile = FaultProfile { held_write_probability: 1.0, ..FaultProfile::NONE };
    let (store, bucket) = open_bucket(profile, 1);
    let write = bucket.try_create("key", "value", Priority::Log);
    assert!(tokio::time::timeout(Duration::from_millis(10), write).await.is_err());
    assert_eq!(store.inspect_object("key"), None);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(store.inspect_object("key"), Some(Bytes::from("value")));
}

#[lantern_virtual_time::test]
async fn swap_repeats_only_its_get_if_the_connection_closes_after_412() {
    let profile = FaultProfile { close_after_412_probability: 1.0, ..FaultProfile::NONE };
    let (store, bucket) = open_bucket(profile, 1);
    store.overwrite_object("key", Some("old".into()));
    let outcome = bucket.compare_and_swap("key", None, "new".into(), Priority::Log).await;
    assert!(matches!(outcome, Ok(CasOutcome::Lost { current: Some(_) })), "{outcome:?}");
    let requests = store.get_statistics().requests;
    assert_eq!((requests.put, requests.get), (1, 2));
    bucket.probe_conditional_writes().await.unwrap();
}

#[lantern_virtual_time::test]
async fn every_object_is_copied_although_copies_succeed_without_an_effect() {
    for empty_copy_probability in [0.0, 0.5, 1.0] {
        let profile = FaultProfile { empty_copy_probability, ..FaultProfile::HOSTILE };
        let (store, bucket) = open_bucket(profile, 1);
        let pairs = Vec::from_iter((0..20).map(|index| (format!("a{index}"), format!("b{index}"))));
        for (source_key, _) in &pairs[1..] {
            store.overwrite_object(source_key, Some(source_key.clone().into()));
        }
        let missing_keys = bucket.copy_objects(pairs.clone(), Priority::Checkpoint).await.unwrap();
        for (source_key, key) in &pairs {
            assert_eq!(store.inspect_object(key), store.inspect_object(source_key));
        }
        assert_eq!(bucket.get_metrics().downloaded_bytes > 0, empty_copy_probability > 0.0);
        assert_eq!(missing_keys, ["a0"]);
    }
}
