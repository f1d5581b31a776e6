use lantern_runtime::SimulatedProcess;

use super::*;

const OFFSET: Duration = Duration::from_secs(600);

/// Returns a process, its clock and a runtime with the true time.
fn create_clock() -> (SimulatedProcess, StoreClock, Runtime) {
    let process = SimulatedProcess::new(1);
    (process.clone(), StoreClock::new(process.get_runtime()), Runtime::new_simulated(2))
}

/// Waits for 700 ms, and records a response of a server whose clock is `offset` ahead of `store`.
async fn receive_response(clock: &StoreClock, store: &Runtime, offset: Duration) {
    tokio::time::sleep(Duration::from_millis(700)).await;
    let date = Duration::from_secs((store.get_unix_time() + offset).as_secs());
    clock.record_date(date, Duration::from_millis(50));
}

/// Records replies of two peers that have the time of `store`.
fn record_agreeing_majority(clock: &StoreClock, store: &Runtime) {
    for peer_id in [1, 2] {
        clock.record_peer_time(&peer_id.to_string(), store.get_unix_time(), Duration::ZERO);
    }
}

/// Returns the offsets of the range of `clock` from the time of `store`, rounded to 10 s.
fn measure_range(clock: &StoreClock, store: &Runtime) -> [i64; 2] {
    let (range, now) = (clock.get_time_range(), store.get_unix_time().as_secs_f64());
    [range.start(), range.end()].map(|time| ((time.as_secs_f64() - now) / 10.0).round() as i64 * 10)
}

#[tokio::test(start_paused = true)]
async fn jump_of_either_local_clock_leaves_the_time_exact_with_a_peer() {
    let jumps: [fn(&SimulatedProcess, Duration); 3] = [
        |process, now| process.set_unix_time(now + OFFSET),
        |process, now| process.set_unix_time(now - OFFSET),
        |process, _| process.advance_boot_time(OFFSET),
    ];
    for jump_clock in jumps {
        let (process, clock, store) = create_clock();
        receive_response(&clock, &store, Duration::ZERO).await;
        clock.record_peer_time("1", store.get_unix_time(), Duration::ZERO);
        jump_clock(&process, store.get_unix_time());
        for _ in 0..20 {
            assert_eq!(clock.get_time_range(), store.get_unix_time()..=store.get_unix_time());
            receive_response(&clock, &store, Duration::ZERO).await;
            clock.record_peer_time("1", store.get_unix_time(), Duration::ZERO);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backward_jump_or_jump_of_the_monotonic_clock_leaves_the_time_exact_without_a_peer() {
    let jumps: [fn(&SimulatedProcess, Duration); 2] = [
        |process, now| process.set_unix_time(now - OFFSET),
        |process, _| process.advance_boot_time(OFFSET),
    ];
    for jump_clock in jumps {
        let (process, clock, store) = create_clock();
        receive_response(&clock, &store, Duration::ZERO).await;
        jump_clock(&process, store.get_unix_time());
        for _ in 0..20 {
            assert_eq!(clock.get_time_range(), store.get_unix_time()..=store.get_unix_time());
            receive_response(&clock, &store, Duration::ZERO).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn range_contains_the_true_time_at_every_phase_of_the_date() {
    for (is_ahead, phase_ms) in (0..20).map(|index| (index % 2 == 0, index * 100)) {
        let (process, clock, store) = create_clock();
        let now = store.get_unix_time();
        process.set_unix_time(if is_ahead { now + OFFSET } else { now - OFFSET });
        tokio::time::sleep(Duration::from_millis(phase_ms)).await;
        receive_response(&clock, &store, Duration::ZERO).await;
        assert!(clock.get_time_range().contains(&store.get_unix_time()), "{phase_ms} ms");
        record_agreeing_majority(&clock, &store);
        assert_eq!(clock.get_time_range(), store.get_unix_time()..=store.get_unix_time());
    }
}

#[tokio::test(start_paused = true)]
async fn jump_of_the_wall_clock_widens_the_range_unless_the_store_would_reject_it() {
    for (offset, expected) in [(OFFSET, [0, 600]), (2 * OFFSET, [0, 0])] {
        let (process, clock, store) = create_clock();
        receive_response(&clock, &store, Duration::ZERO).await;
        process.set_unix_time(store.get_unix_time() + offset);
        for _ in 0..20 {
            assert_eq!(measure_range(&clock, &store), expected);
            assert_eq!(clock.get_store_time(), store.get_unix_time());
            receive_response(&clock, &store, Duration::ZERO).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wall_clock_that_is_wrong_from_the_start_is_corrected() {
    let (process, clock, store) = create_clock();
    process.set_unix_time(store.get_unix_time() + 2 * OFFSET);
    receive_response(&clock, &store, Duration::ZERO).await;
    assert_eq!(measure_range(&clock, &store), [0, 1200]);
    for _ in 0..20 {
        receive_response(&clock, &store, Duration::ZERO).await;
        record_agreeing_majority(&clock, &store);
        // This response is too slow to confirm the wall clock.
        clock.record_date(store.get_unix_time(), 2 * OFFSET);
        for time in <[Duration; 2]>::from(clock.get_time_range().into_inner()) {
            assert!(time.abs_diff(store.get_unix_time()) < DATE_RESOLUTION);
        }
    }
    process.set_unix_time(store.get_unix_time());
    receive_response(&clock, &store, Duration::ZERO).await;
    assert_eq!(clock.get_time_range(), store.get_unix_time()..=store.get_unix_time());
}

#[tokio::test(start_paused = true)]
async fn only_a_lasting_change_of_the_date_is_followed() {
    let (_, clock, store) = create_clock();
    for index in 0..20 {
        receive_response(&clock, &store, OFFSET * (index % 2)).await;
        assert_eq!(clock.get_time_range(), store.get_unix_time()..=store.get_unix_time());
    }
    for _ in 0..10 {
        receive_response(&clock, &store, OFFSET).await;
    }
    let time = clock.get_store_time();
    assert!(time.abs_diff(store.get_unix_time() + OFFSET) < DATE_RESOLUTION);
}

#[tokio::test(start_paused = true)]
async fn end_of_a_range_is_confirmed_only_by_a_correction_of_the_earlier_clock() {
    for is_store_corrected in [false, true] {
        let (process, clock, store) = create_clock();
        process.set_unix_time(store.get_unix_time() + OFFSET);
        receive_response(&clock, &store, Duration::ZERO).await;
        let range = clock.get_time_range();
        assert!(!clock.is_range_end_confirmed(range.clone()));
        let offset = OFFSET * u32::from(is_store_corrected);
        process.set_unix_time(store.get_unix_time() + offset);
        receive_response(&clock, &store, offset).await;
        assert_eq!(clock.is_range_end_confirmed(range), is_store_corrected);
    }
}

#[tokio::test(start_paused = true)]
async fn peer_confirms_the_store_only_if_no_other_contradicts_it() {
    let (process, clock, store) = create_clock();
    process.set_unix_time(store.get_unix_time() + OFFSET);
    receive_response(&clock, &store, Duration::ZERO).await;
    clock.record_peer_time("3", store.get_unix_time() + OFFSET, Duration::ZERO);
    record_agreeing_majority(&clock, &store);
    assert_eq!(measure_range(&clock, &store), [0, 600]);
    tokio::time::sleep(MAX_PEER_SAMPLE_AGE + DATE_RESOLUTION).await;
    record_agreeing_majority(&clock, &store);
    assert_eq!(measure_range(&clock, &store), [0, 0]);
}

#[tokio::test(start_paused = true)]
async fn responses_narrow_the_estimate_of_a_skewed_node() {
    let (process, clock, store) = create_clock();
    process.set_unix_time(store.get_unix_time() + OFFSET);
    for _ in 0..20 {
        receive_response(&clock, &store, Duration::ZERO).await;
    }
    assert!(clock.get_store_time().abs_diff(store.get_unix_time()) <= Duration::from_millis(150));
}

#[tokio::test(start_paused = true)]
async fn differing_peers_widen_the_range_unless_most_nodes_agree_with_the_store() {
    for (offsets_seconds, expected_range, expected_lag_seconds) in [
        (&[600][..], [0, 600], 0),
        (&[-600], [-600, 0], 600),
        (&[-600, 0], [0, 0], 600),
        (&[-600, 0, 600], [-600, 600], 600),
        (&[1200], [0, 0], 0),
        (&[-1200], [0, 0], 1200),
        (&[7200, 7200], [0, 7200], 0),
        (&[-7200, -7200], [-7200, 0], 7200),
    ] {
        let (_, clock, store) = create_clock();
        receive_response(&clock, &store, Duration::ZERO).await;
        let now = store.get_unix_time();
        for (peer_id, &offset_seconds) in (0..).zip(offsets_seconds) {
            let seconds = now.as_secs().saturating_add_signed(offset_seconds);
            clock.record_peer_time(
                &peer_id.to_string(),
                Duration::from_secs(seconds),
                Duration::ZERO,
            );
        }
        assert_eq!(measure_range(&clock, &store), expected_range);
        assert_eq!((now - clock.get_min_time()).as_secs(), expected_lag_seconds);
    }
}

#[tokio::test(start_paused = true)]
async fn outvoted_peer_does_not_widen_the_range_while_another_peer_is_down() {
    let (_, clock, store) = create_clock();
    clock.record_peer_time("1", store.get_unix_time(), Duration::ZERO);
    for _ in 0..40 {
        receive_response(&clock, &store, Duration::ZERO).await;
        clock.record_peer_time("2", store.get_unix_time() + OFFSET, Duration::ZERO);
        assert_eq!(measure_range(&clock, &store), [0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_restarts_on_another_address_does_not_outvote_the_store() {
    let (_, clock, store) = create_clock();
    for index in 0..40 {
        receive_response(&clock, &store, Duration::ZERO).await;
        clock.record_peer_time("1", store.get_unix_time(), Duration::ZERO);
        let address = if index < 5 { "2" } else { "3" };
        clock.record_peer_time(address, store.get_unix_time() + OFFSET, Duration::ZERO);
        assert_eq!(measure_range(&clock, &store), [0, 0], "response {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_restarts_on_another_address_does_not_confirm_the_store() {
    let (_, clock, store) = create_clock();
    for index in 0..40 {
        receive_response(&clock, &store, OFFSET).await;
        let address = if index < 5 { "1" } else { "2" };
        clock.record_peer_time(address, store.get_unix_time() + OFFSET, Duration::ZERO);
        assert_eq!(measure_range(&clock, &store), [0, 600], "response {index}");
    }
    // A third node votes once the second has replied after it.
    receive_response(&clock, &store, OFFSET).await;
    for address in ["3", "2"] {
        clock.record_peer_time(address, store.get_unix_time() + OFFSET, Duration::ZERO);
    }
    assert_eq!(measure_range(&clock, &store), [600, 600]);
}

#[tokio::test(start_paused = true)]
async fn peers_that_a_fast_store_rejects_count_after_their_eviction() {
    let jump = Duration::from_secs(7200);
    for (fast_peer_count, correct_peer_count) in [(0, 2), (1, 3)] {
        let (process, clock, store) = create_clock();
        for offset in [Duration::ZERO, jump, jump] {
            process.set_unix_time(store.get_unix_time() + offset);
            receive_response(&clock, &store, offset).await;
            for index in 0..fast_peer_count + correct_peer_count {
                let time = store.get_unix_time() + offset * u32::from(index < fast_peer_count);
                clock.record_peer_time(&index.to_string(), time, Duration::ZERO);
            }
        }
        for _ in 0..100 {
            receive_response(&clock, &store, jump).await;
            if fast_peer_count > 0 {
                clock.record_peer_time("0", store.get_unix_time() + jump, Duration::ZERO);
            }
            assert_eq!(clock.get_min_time(), store.get_unix_time());
            assert_eq!(measure_range(&clock, &store), [0, 7200]);
        }
        tokio::time::sleep(Duration::from_secs(24 * 3600)).await;
        assert_eq!(clock.get_min_time(), store.get_unix_time() + jump);
    }
}

#[tokio::test(start_paused = true)]
async fn evicted_peer_whose_clock_jumped_back_delays_no_expiry() {
    let (_, clock, store) = create_clock();
    for offset in [Duration::ZERO, 2 * OFFSET] {
        receive_response(&clock, &store, Duration::ZERO).await;
        clock.record_peer_time("1", store.get_unix_time() - offset, Duration::ZERO);
    }
    tokio::time::sleep(2 * MAX_PEER_SAMPLE_AGE).await;
    assert_eq!(clock.get_min_time(), store.get_unix_time());
}

#[tokio::test(start_paused = true)]
async fn peer_that_a_drifting_store_rejects_counts_after_its_eviction() {
    let (process, clock, store) = create_clock();
    let offset = MAX_SIGNATURE_SKEW - Duration::from_millis(500);
    process.set_unix_time(store.get_unix_time() + offset);
    receive_response(&clock, &store, offset).await;
    record_agreeing_majority(&clock, &store);
    tokio::time::sleep(2 * MAX_PEER_SAMPLE_AGE).await;
    assert_eq!(clock.get_min_time(), store.get_unix_time());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn slow_peer_that_the_store_accepts_loses_its_vote_when_it_leaves() {
    let (_, clock, store) = create_clock();
    receive_response(&clock, &store, Duration::ZERO).await;
    clock.record_peer_time("1", store.get_unix_time() - Duration::from_secs(870), Duration::ZERO);
    tokio::time::sleep(2 * MAX_PEER_SAMPLE_AGE).await;
    assert_eq!(clock.get_min_time(), store.get_unix_time(), "known issue: the peer still votes");
}
