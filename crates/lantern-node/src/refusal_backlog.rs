//! Computes the delay after which a refused commit should be sent again.
//!
//! Refused commits form a queue outside the node: each of them returns. If all return after a second, the
//! refusals grow with that queue and take the CPU time that would shorten it. So the owner counts the
//! queue, and the delay is the time that the tenant needs for it at its usual rate. Refusals then settle at
//! about one for each accepted commit.

use std::time::Duration;

/// A commit that is refused twice with this delay is still acknowledged within 10 s.
const MAX_RETRY_SECONDS: f64 = 4.0;

/// This many refusals a second cost too little to delay a client for.
const MIN_COMMITS_PER_SECOND: f64 = 20.0;

/// The refused commits of one tenant.
#[derive(Default)]
pub(crate) struct RefusalBacklog {
    /// The time at which the tenant would have accepted all of them.
    end_time: Duration,
}

impl RefusalBacklog {
    /// Adds a commit of a tenant that usually accepts `commits_per_second`. Returns its delay in seconds.
    pub fn add_refusal(&mut self, commits_per_second: f64, now: Duration) -> u64 {
        let commit_seconds = 1.0 / commits_per_second.max(MIN_COMMITS_PER_SECOND);
        let seconds = (self.end_time.saturating_sub(now).as_secs_f64() + commit_seconds)
            .min(MAX_RETRY_SECONDS);
        self.end_time = now + Duration::from_secs_f64(seconds);
        seconds.ceil() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Refuses `refusal_rate` commits a second of a tenant that usually accepts 1,000, and returns the last delay.
    fn refuse_commits(
        backlog: &mut RefusalBacklog,
        seconds: std::ops::Range<u32>,
        refusal_rate: u32,
    ) -> u64 {
        let indexes = seconds.start * refusal_rate..seconds.end * refusal_rate;
        let times = indexes.map(|index| Duration::from_secs(index.into()) / refusal_rate);
        times.fold(0, |_, time| backlog.add_refusal(1000.0, time))
    }

    #[test]
    fn delay_rises_only_while_refusals_outnumber_the_usual_commits() {
        let backlog = &mut RefusalBacklog::default();
        assert_eq!(refuse_commits(backlog, 0..60, 900), 1);
        assert_eq!(refuse_commits(backlog, 60..61, 2500), 2);
        assert_eq!(refuse_commits(backlog, 61..120, 2500), 4);
        assert_eq!(refuse_commits(backlog, 120..124, 100), 1);
    }
}
