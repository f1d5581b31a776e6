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

#[tokio::test(start_paused = true)]
async fn jump_of_either_local_clock_leaves_the_time_exact() {
    let jumps: [fn(&SimulatedProcess, Duration); 3] = [
        |process, now| process.set_unix_time(now + OFFSET),
        |process, now| process.set_unix_time(now - OFFSET),
        |process, _| process.advance_boot_time(OFFSET),
    ];
    for jump_clock in jumps {
        let (process, clock, store) = create_clock();
        receive_response(&clock, &store, Duration::ZERO).await;
        jump_clock(&process, store.get_unix_time());
        for _ in 0..20 {
            assert_eq!(clock.get_unix_time(), store.get_unix_time());
            receive_response(&clock, &store, Duration::ZERO).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wall_clock_that_is_wrong_from_the_start_is_corrected() {
    let (process, clock, store) = create_clock();
    process.set_unix_time(store.get_unix_time() + OFFSET);
    for _ in 0..20 {
        receive_response(&clock, &store, Duration::ZERO).await;
        // This response is too slow to confirm the wall clock.
        clock.record_date(store.get_unix_time(), OFFSET);
        assert!(clock.get_unix_time().abs_diff(store.get_unix_time()) < DATE_RESOLUTION);
    }
    process.set_unix_time(store.get_unix_time());
    receive_response(&clock, &store, Duration::ZERO).await;
    assert_eq!(clock.get_unix_time(), store.get_unix_time());
}

#[tokio::test(start_paused = true)]
async fn only_a_lasting_change_of_the_date_is_followed() {
    let (_, clock, store) = create_clock();
    for index in 0..20 {
        receive_response(&clock, &store, OFFSET * (index % 2)).await;
        assert_eq!(clock.get_unix_time(), store.get_unix_time());
    }
    for _ in 0..10 {
        receive_response(&clock, &store, OFFSET).await;
    }
    assert!(clock.get_unix_time().abs_diff(store.get_unix_time() + OFFSET) < DATE_RESOLUTION);
}
