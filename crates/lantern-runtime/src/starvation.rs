//! Seeded schedules of the periods in which a process on a contended host gets no CPU time.

use std::{iter, ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Recurring pauses, each with a duration that is uniform in `min_duration..=max_duration`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pauses {
    pub min_duration: Duration,
    pub max_duration: Duration,
    /// The mean time from the start of one pause to the start of the next.
    pub mean_interval: Duration,
}

impl Pauses {
    /// Returns an endless sequence of disjoint periods, in ascending order.
    pub fn draw_periods(self, seed: u64) -> impl Iterator<Item = Range<Duration>> + Send {
        assert!(
            self.min_duration <= self.max_duration && self.max_duration < self.mean_interval / 2,
            "{self:?} must have min_duration <= max_duration < mean_interval / 2"
        );
        let mut generator = SmallRng::seed_from_u64(seed);
        let mut start_time = self.mean_interval.mul_f64(generator.random());
        iter::repeat_with(move || {
            let duration = generator.random_range(self.min_duration..=self.max_duration);
            let period = start_time..start_time + duration;
            start_time += self.mean_interval.mul_f64(generator.random_range(0.5..1.5));
            period
        })
    }
}

/// The CPU time that a host withholds from a process. All of its tasks and timers run late.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Starvation {
    /// The share of the time that is withheld in short bursts, from 0 to less than 1.
    pub withheld_share: f64,
    /// Long pauses, in addition to the bursts.
    pub pauses: Option<Pauses>,
}

impl Starvation {
    /// The durations of the bursts are exponentially distributed, with this mean.
    pub const MEAN_BURST_DURATION: Duration = Duration::from_millis(30);

    /// Loses a fifth of the time, and never pauses.
    pub const MILD: Self = Self { withheld_share: 0.2, pauses: None };

    /// Loses 60% of the time, and pauses for 2 to 4 s about every 35 s.
    pub const SEVERE: Self = Self {
        withheld_share: 0.6,
        pauses: Some(Pauses {
            min_duration: Duration::from_secs(2),
            max_duration: Duration::from_secs(4),
            mean_interval: Duration::from_secs(35),
        }),
    };

    /// Returns the periods without CPU time, which are disjoint and in ascending order.
    pub fn draw_periods(self, seed: u64) -> impl Iterator<Item = Range<Duration>> + Send {
        let share = self.withheld_share;
        assert!((0.0..1.0).contains(&share), "withheld_share is {share}, but must be in 0..1");
        let pauses = self.pauses.into_iter().flat_map(move |pauses| pauses.draw_periods(seed));
        let mut pauses = pauses.peekable();
        let mut generator = SmallRng::seed_from_u64(!seed);
        let mut draw_duration = move |mean_factor: f64| {
            let deviate = -(1.0 - generator.random::<f64>()).ln();
            Self::MEAN_BURST_DURATION.mul_f64(mean_factor * deviate)
        };
        let mut end_time = Duration::ZERO;
        iter::from_fn(move || {
            if share == 0.0 {
                return pauses.next();
            }
            let start_time = end_time + draw_duration((1.0 - share) / share);
            let burst = start_time..start_time + draw_duration(1.0);
            let period = pauses.next_if(|pause| pause.start < burst.end).unwrap_or(burst);
            end_time = period.end;
            Some(period)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DURATION: Duration = Duration::from_secs(3500);

    fn list_periods(starvation: Starvation, seed: u64) -> Vec<Range<Duration>> {
        starvation.draw_periods(seed).take_while(|period| period.start < DURATION).collect()
    }

    #[test]
    fn periods_are_disjoint_and_withhold_their_share() {
        let only_pauses = Starvation { withheld_share: 0.0, ..Starvation::SEVERE };
        let pause_share = 3.0 / 35.0;
        for (starvation, expected_share) in [
            (Starvation::MILD, 0.2),
            (only_pauses, pause_share),
            (Starvation::SEVERE, pause_share + 0.6 * (1.0 - pause_share)),
        ] {
            let periods = list_periods(starvation, 1);
            assert!(periods.windows(2).all(|pair| pair[0].end <= pair[1].start));
            let withheld: Duration = periods.iter().map(|period| period.end - period.start).sum();
            let share = withheld.div_duration_f64(DURATION);
            assert!((share - expected_share).abs() < 0.01, "{starvation:?} withholds {share}");
        }
    }

    #[test]
    fn pauses_depend_on_the_seed_but_not_on_the_bursts() {
        let only_pauses = Starvation { withheld_share: 0.0, ..Starvation::SEVERE };
        let mut periods = list_periods(Starvation::SEVERE, 1);
        periods.retain(|period| period.end - period.start >= Duration::from_secs(2));
        assert_eq!(periods, list_periods(only_pauses, 1));
        assert_ne!(periods, list_periods(only_pauses, 2));
    }
}
