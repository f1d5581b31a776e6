//! Limits the retries after `overloaded`, which would otherwise multiply the load that caused the refusals.
//!
//! A retry needs a token, and a call without one waits instead of failing. Tokens come from the time,
//! so that the client keeps probing, and from successes, so that a backlog drains exponentially fast
//! once the node has capacity again.

use std::time::Duration;

use tokio::time::{Instant, sleep};

const MAX_TOKEN_COUNT: f64 = 10.0;
const TOKENS_PER_SUCCESS: f64 = 2.0;
const TOKENS_PER_SECOND: f64 = 1.0;
const MAX_TOKEN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// `Retry-After` is doubled for each earlier refusal of the call, up to this.
const MAX_OVERLOAD_BACKOFF: Duration = Duration::from_secs(4);
/// That backoff ends this long before the call's deadline, which leaves the time for one more attempt.
const LAST_ATTEMPT_TIME: Duration = Duration::from_secs(2);

/// A token bucket, which is initially full.
#[derive(Default)]
pub(crate) struct RetryBudget {
    used_token_count: f64,
    refill_time: Option<Instant>,
}

impl RetryBudget {
    pub(crate) fn take_token(&mut self) -> bool {
        let now = Instant::now();
        let elapsed = now - self.refill_time.replace(now).unwrap_or(now);
        self.add_tokens(elapsed.as_secs_f64() * TOKENS_PER_SECOND);
        let has_token = self.used_token_count + 1.0 <= MAX_TOKEN_COUNT;
        self.used_token_count += f64::from(has_token);
        has_token
    }

    pub(crate) fn record_success(&mut self) {
        self.add_tokens(TOKENS_PER_SUCCESS);
    }

    fn add_tokens(&mut self, token_count: f64) {
        self.used_token_count = (self.used_token_count - token_count).max(0.0);
    }
}

/// A node refuses the reads and the writes of each tenant independently, so each has its own budget.
#[derive(Default)]
pub(crate) struct RetryBudgets {
    pub(crate) reads: RetryBudget,
    pub(crate) writes: RetryBudget,
}

/// Returns the time to wait after a refusal that `refusal_count` others of its call have preceded.
pub(crate) fn draw_overload_backoff(
    retry_after: Duration,
    refusal_count: u32,
    deadline: Instant,
) -> Duration {
    let doubled = MAX_OVERLOAD_BACKOFF.min(retry_after * (1 << refusal_count.min(8)));
    let backoff = retry_after.max(doubled).mul_f64(rand::random_range(1.0..1.5));
    backoff.min((deadline - Instant::now()).saturating_sub(LAST_ATTEMPT_TIME))
}

/// Returns `false` if `take_token` does not succeed before `deadline`.
pub(crate) async fn wait_for_token(take_token: impl Fn() -> bool, deadline: Instant) -> bool {
    while !take_token() {
        let delay = MAX_TOKEN_POLL_INTERVAL.mul_f64(rand::random_range(0.5..1.0));
        if Instant::now() + delay >= deadline {
            return false;
        }
        sleep(delay).await;
    }
    true
}
