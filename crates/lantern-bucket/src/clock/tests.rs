use lantern_runtime::SimulatedProcess;
use tokio::time::sleep;

use super::*;

const DAY: i64 = 86_400;
const YEAR: i64 = 365 * DAY;

/// The clock of one node. Every offset is in seconds from the true time.
struct TestClock {
    process: SimulatedProcess,
    clock: StoreClock,
    true_runtime: Runtime,
}

impl TestClock {
    fn new() -> Self {
        let process = SimulatedProcess::new(1);
        let clock = StoreClock::new(process.get_runtime());
        Self { process, clock, true_runtime: Runtime::new_simulated(2) }
    }

    fn get_time(&self, offset: i64) -> Duration {
        let time_ms = self.true_runtime.get_unix_time().as_millis() as u64;
        Duration::from_millis(time_ms.saturating_add_signed(1000 * offset))
    }

    /// Waits for 700 ms, sets the wall clock, and records a response of the store and of each peer.
    async fn read_clocks(&self, store_offset: i64, wall_offset: i64, peer_offsets: &[i64]) {
        sleep(Duration::from_millis(700)).await;
        self.process.set_unix_time(self.get_time(wall_offset));
        for (index, offset) in peer_offsets.iter().enumerate() {
            self.clock.record_reply_time(
                &index.to_string(),
                self.get_time(*offset),
                Duration::ZERO,
            );
        }
        let date = Duration::from_secs(self.get_time(store_offset).as_secs());
        self.clock.record_date(date, Duration::from_millis(50));
    }

    /// Returns the offset of `time`, rounded to 10 s.
    fn measure_offset(&self, time: Duration) -> i64 {
        ((time.as_secs_f64() - self.get_time(0).as_secs_f64()) / 10.0).round() as i64 * 10
    }

    fn measure_range(&self) -> [i64; 2] {
        let (start, end) = self.clock.get_time_range().into_inner();
        [start, end].map(|time| self.measure_offset(time))
    }

    fn measure_cutoff(&self) -> i64 {
        self.measure_offset(self.clock.get_expiry_cutoff())
    }

    fn assert_time_is_exact(&self) {
        assert_eq!(self.clock.get_time_range(), self.get_time(0)..=self.get_time(0));
        assert_eq!(self.clock.get_expiry_cutoff(), self.get_time(0));
        assert_eq!(self.clock.list_offsets_ms("local"), BTreeMap::new());
    }
}

#[lantern_virtual_time::test]
async fn range_spans_all_clocks_whatever_the_majority_shows() {
    for (store_offset, wall_offset, peer_offsets, expected) in [
        (0, 600, &[][..], [0, 600]),
        (0, -600, &[], [-600, 0]),
        (0, 1200, &[], [0, 1200]),
        (0, 600, &[0], [0, 600]),
        (0, -600, &[0], [-600, 0]),
        (0, 1200, &[0, 0], [0, 1200]),
        (0, 600, &[0, 0, 600], [0, 600]),
        (0, 0, &[600], [0, 600]),
        (0, 0, &[-600], [-600, 0]),
        (0, 0, &[-600, 0], [-600, 0]),
        (0, 0, &[-600, 0, 600], [-600, 600]),
        (0, 0, &[1200], [0, 1200]),
        (0, 0, &[-1200], [-1200, 0]),
        (0, 0, &[7200, 7200], [0, 7200]),
        (0, 0, &[-7200, -7200], [-7200, 0]),
        (7200, 0, &[0, 0], [0, 7200]),
        (-7200, 0, &[0, 0], [-7200, 0]),
        (7200, 7200, &[7200, 7200, 0], [0, 7200]),
        (-DAY, -DAY, &[-DAY, -DAY, 0], [-DAY, 0]),
        // A clock that is this far ahead would prevent erasure for too long.
        (0, 0, &[YEAR], [0, 0]),
        (0, YEAR, &[0], [0, 0]),
        (YEAR, 0, &[0], [0, 0]),
        (0, 0, &[-YEAR], [-YEAR, 0]),
        (YEAR, YEAR, &[0], [0, YEAR]),
    ] {
        for is_jump in [false, true] {
            let test = TestClock::new();
            let right_offsets = vec![0; peer_offsets.len()];
            if is_jump {
                test.read_clocks(0, 0, &right_offsets).await;
            }
            for _ in 0..20 {
                test.read_clocks(store_offset, wall_offset, peer_offsets).await;
                let case = (store_offset, wall_offset, peer_offsets, is_jump);
                assert_eq!(test.measure_range(), expected, "{case:?}");
                assert_eq!(test.measure_cutoff(), expected[0], "{case:?}");
                assert_eq!(test.measure_offset(test.clock.get_store_time()), store_offset);
            }
            test.read_clocks(0, 0, &right_offsets).await;
            test.assert_time_is_exact();
        }
    }
}

#[lantern_virtual_time::test]
async fn range_contains_the_true_time_at_every_phase_of_the_date() {
    for index in 0..20 {
        let test = TestClock::new();
        sleep(Duration::from_millis(index * 100)).await;
        test.read_clocks(0, if index % 2 == 0 { 600 } else { -600 }, &[]).await;
        assert!(test.clock.get_time_range().contains(&test.get_time(0)), "phase {index}");
    }
}

#[lantern_virtual_time::test]
async fn responses_narrow_the_estimate_of_a_skewed_node() {
    let test = TestClock::new();
    for _ in 0..20 {
        test.read_clocks(0, 600, &[]).await;
        // This response is so slow that its bounds include the wall clock.
        test.clock.record_date(test.get_time(-1), Duration::from_secs(1200));
    }
    assert!(test.clock.get_store_time().abs_diff(test.get_time(0)) <= Duration::from_millis(150));
}

#[lantern_virtual_time::test]
async fn jump_of_the_monotonic_clock_widens_the_range_until_the_next_readings() {
    for peer_offsets in [&[][..], &[0]] {
        let test = TestClock::new();
        test.read_clocks(0, 0, peer_offsets).await;
        test.process.advance_boot_time(Duration::from_secs(600));
        assert_eq!((test.measure_range(), test.measure_cutoff()), ([0, 600], 0));
        test.read_clocks(0, 0, peer_offsets).await;
        test.assert_time_is_exact();
    }
}

#[lantern_virtual_time::test]
async fn wrong_date_of_one_server_widens_the_range_until_the_next_response() {
    let test = TestClock::new();
    for _ in 0..10 {
        test.read_clocks(600, 0, &[]).await;
        assert_eq!(test.measure_range(), [0, 600]);
        test.read_clocks(0, 0, &[]).await;
        test.assert_time_is_exact();
    }
}

#[lantern_virtual_time::test]
async fn clock_of_a_stopped_peer_ceases_to_count() {
    for offset in [-YEAR, -1200, -870, 600] {
        let test = TestClock::new();
        test.read_clocks(0, 0, &[0, offset]).await;
        for _ in 0..2 * (MAX_READING_TICK_COUNT + 1) {
            test.read_clocks(0, 0, &[0]).await;
        }
        test.assert_time_is_exact();
    }
}

#[lantern_virtual_time::test]
async fn clock_of_a_peer_counts_after_a_pause_of_this_node() {
    let test = TestClock::new();
    test.read_clocks(600, 600, &[0]).await;
    sleep(Duration::from_secs(300)).await;
    test.read_clocks(600, 600, &[]).await;
    assert_eq!(test.measure_cutoff(), 0);
}

#[lantern_virtual_time::test]
async fn peer_that_the_store_rejects_counts_while_it_sends_probes() {
    for (offset, expected) in [(899, [0, 900]), (7200, [0, 7200]), (-7200, [-7200, 0])] {
        let test = TestClock::new();
        for _ in 0..100 {
            test.clock.record_request_time("evicted", test.get_time(0));
            test.read_clocks(offset, offset, &[offset]).await;
            test.clock.record_request_time("evicted", test.get_time(0));
            assert_eq!((test.measure_range(), test.measure_cutoff()), (expected, expected[0]));
            sleep(Duration::from_hours(1)).await;
        }
    }
}

#[lantern_virtual_time::test]
async fn peer_that_the_store_rejects_counts_although_the_date_has_stopped() {
    let test = TestClock::new();
    test.read_clocks(-60, -7200, &[]).await;
    test.clock.record_request_time("evicted", test.get_time(0));
    assert_eq!(test.measure_range(), [-7200, 0]);
}

#[lantern_virtual_time::test]
async fn delayed_messages_of_right_clocks_leave_the_time_exact() {
    let test = TestClock::new();
    let delay = Duration::from_secs(30);
    test.clock.record_date(test.get_time(-30), delay);
    test.clock.record_reply_time("member", test.get_time(-30), delay);
    test.clock.record_request_time("evicted", test.get_time(-30));
    test.assert_time_is_exact();
}

#[lantern_virtual_time::test]
async fn jump_that_all_clocks_share_reaches_the_cutoff_after_a_day() {
    let test = TestClock::new();
    test.read_clocks(0, 0, &[0]).await;
    for _ in 0..24 * 6 {
        test.read_clocks(YEAR, YEAR, &[YEAR]).await;
        assert_eq!(test.measure_cutoff(), 0);
        sleep(Duration::from_mins(10)).await;
    }
    sleep(Duration::from_hours(1)).await;
    test.read_clocks(YEAR, YEAR, &[YEAR]).await;
    assert_eq!(test.measure_cutoff(), YEAR);
}

#[lantern_virtual_time::test]
async fn node_that_is_a_year_from_the_store_has_an_upper_bound_only_from_an_earlier_agreement() {
    for (store_offset, wall_offset) in [(0, YEAR), (0, -YEAR), (YEAR, 0), (-YEAR, 0)] {
        let test = TestClock::new();
        test.read_clocks(store_offset, wall_offset, &[]).await;
        assert!(!test.clock.has_upper_bound());
        sleep(MIN_TICK_INTERVAL).await;
        test.read_clocks(0, 0, &[]).await;
        test.read_clocks(store_offset, wall_offset, &[]).await;
        assert!(test.clock.has_upper_bound());
        assert_eq!(test.measure_range(), [store_offset.min(wall_offset), 0]);
    }
}

/// In each round, the clock of the store, the node or its first peer is right. The others jump at
/// random, and further peers join and leave.
#[lantern_virtual_time::test]
async fn one_right_clock_bounds_the_time_whatever_the_others_do() {
    for seed in 0..2000 {
        let (test, random) = (TestClock::new(), Runtime::new_simulated(seed));
        let draw = |count: usize| random.random_u64() as usize % count;
        let mut offsets = [0; 7];
        for round in 0..50 {
            let max_offset = [10, 900, DAY][draw(3)];
            offsets[draw(7)] = draw(2 * max_offset as usize) as i64 - max_offset;
            if !offsets[..3].contains(&0) {
                offsets[draw(3)] = 0;
            }
            let mut peer_offsets = offsets[2..3 + draw(5)].to_vec();
            peer_offsets.extend([YEAR, -YEAR].get(draw(100)));
            test.read_clocks(offsets[0], offsets[1], &peer_offsets).await;
            sleep(Duration::from_millis(draw([1000, 20_000, 7_200_000][draw(3)]) as u64)).await;

            let (start, end) = test.clock.get_time_range().into_inner();
            let case = format!("seed {seed}, round {round}, offsets {offsets:?}");
            let tolerance = MAX_CLOCK_SKEW + DATE_RESOLUTION + Duration::from_millis(50);
            assert!(test.clock.get_expiry_cutoff() <= start, "{case}");
            assert!(start <= test.get_time(0) + tolerance, "{case}");
            assert!(end + tolerance >= test.get_time(0), "{case}");
            assert!(end <= test.get_time(DAY) + tolerance, "{case}");
        }
    }
}
