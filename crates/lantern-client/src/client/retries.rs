//! Repeats the attempts of a call with a backoff, and moves on to another URL after a failure.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use lantern_api::{ErrorCode, Outcome};
use reqwest::Url;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::{
    Call, Client,
    attempt::{AttemptEvents, AttemptFailure},
    batches::BatchResult,
};
use crate::{
    Error,
    changes::CallKind,
    retry_budget::{RetryBudget, RetryBudgets, draw_overload_backoff, wait_for_token},
};

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Failover skips a URL for this long after it gave no reply, unless all the others gave none either.
const URL_EXCLUSION_TIME: Duration = Duration::from_secs(10);
/// An attempt that has lasted this long has had a probe answered, even by a proxy that does not
/// route `/healthz`.
const REACHABLE_ATTEMPT_TIME: Duration = Duration::from_secs(10);

impl Client {
    /// Sends the same bytes until a final reply arrives or `deadline` has passed.
    pub(crate) async fn send_attempts<T: DeserializeOwned>(
        &self,
        call: &mut Call<'_>,
        deadline: Instant,
    ) -> Result<T, Error> {
        let mut backoff = INITIAL_BACKOFF;
        let mut refusal_count = 0;
        let mut previous_error = None;
        let mut unreachable_deadline = Instant::now() + self.0.options.timeout;
        let mut is_batched = self.can_batch(call);
        // A proxy may have sent a rejected batch to another node first, so later attempts count from then.
        let mut rejected_batch_time = None;
        loop {
            // The URL is chosen afterwards, because the one in use can fail during this wait.
            let permit = match is_batched {
                true => None,
                false => Some(timeout_at(deadline, self.0.request_permits.acquire()).await),
            };
            let url_index = self.0.url_index.load(Relaxed);
            let owner = call.session.and_then(|session| session.lock().followed_owner.clone());
            let owner = owner.filter(|owner| !self.is_excluded(&owner.url));
            let base_url = owner.as_ref().map_or(&self.0.urls[url_index], |owner| &owner.url);
            let database_id = owner.as_ref().map(|owner| owner.database_id.as_str());
            call.record_pending_request();
            if let CallKind::Query = call.kind {
                let owner_id = call.session.and_then(|session| session.lock().owner_id);
                call.conditions.clock_echoes =
                    Some(self.0.clock_samples.lock().create_echoes(owner_id));
            }
            let send_time = Instant::now();
            let mut events = AttemptEvents::default();
            let result = match permit {
                None => match Box::pin(self.send_batched_attempt(
                    call,
                    base_url,
                    database_id,
                    deadline,
                    &mut events,
                ))
                .await
                {
                    BatchResult::Attempted(result) => result,
                    BatchResult::Unbatched { is_rejected } => {
                        (is_batched, rejected_batch_time) =
                            (false, is_rejected.then_some(send_time));
                        call.has_unknown_attempt |= events.has_hedge;
                        continue;
                    }
                },
                Some(Ok(_)) => {
                    self.send_attempt(call, base_url, database_id, deadline, &mut events).await
                }
                Some(Err(_)) => {
                    let cause = "all connections were busy until the timeout".into();
                    Err(AttemptFailure::from_transport(base_url, Outcome::Refused, cause))
                }
            };
            drop(permit);
            let mut failure = match result {
                Ok(reply) => {
                    self.update_retry_budget(call, RetryBudget::record_success);
                    return Ok(reply);
                }
                Err(failure) => failure,
            };
            if rejected_batch_time.is_some() && matches!(failure.error, Error::Transport { .. }) {
                failure.error.merge_unknown_attempt();
            }
            let is_read = matches!(call.kind, CallKind::Read | CallKind::Query);
            call.has_unknown_attempt |= events.has_hedge && !is_read;
            call.revise_error(&mut failure.error, rejected_batch_time.unwrap_or(send_time));
            if is_read {
                failure.error.mark_as_read();
            }
            call.has_unknown_attempt |= failure.error.get_outcome() == Outcome::Unknown;
            // A retry that the deadline interrupted says less about the cause than the attempt before it.
            if Instant::now() >= deadline
                && matches!(failure.error, Error::Transport { .. })
                && let Some(error) = previous_error.take()
            {
                failure.error = error;
            }
            if call.has_unknown_attempt {
                failure.error.merge_unknown_attempt();
            }
            if failure.is_final || !failure.error.is_retryable() {
                return Err(failure.error);
            }
            let is_overloaded = failure.error.get_code() == Some(ErrorCode::Overloaded);
            // Every URL leads to the owner, so an overload keeps the route unless another node has
            // refused the attempt.
            if !(is_overloaded && (failure.names_owner || owner.is_some())) {
                if let Some(session) = call.session {
                    let mut session = session.lock();
                    (session.owner_url, session.followed_owner) = (None, None);
                }
                self.leave_url(base_url, failure.error.get_code().is_some());
            }
            let retry_after = failure.retry_after.unwrap_or_default();
            let mut delay = retry_after + backoff.mul_f64(rand::random());
            if is_overloaded {
                delay = delay.max(draw_overload_backoff(retry_after, refusal_count, deadline));
                refusal_count += 1;
            }
            let is_reachable = events.has_reached_node
                || failure.error.get_code().is_some()
                || send_time.elapsed() >= REACHABLE_ATTEMPT_TIME;
            let retry_deadline =
                if is_reachable { deadline } else { deadline.min(unreachable_deadline) };
            if Instant::now() + delay >= retry_deadline {
                return Err(failure.error);
            }
            tokio::time::sleep(delay).await;
            let take_token = || self.update_retry_budget(call, RetryBudget::take_token);
            if is_overloaded && !wait_for_token(take_token, deadline).await {
                return Err(failure.error);
            }
            if is_reachable {
                unreachable_deadline = Instant::now() + self.0.options.timeout;
            }
            previous_error = Some(failure.error);
            backoff = MAX_BACKOFF.min(2 * backoff);
        }
    }

    fn update_retry_budget<T>(&self, call: &Call, update: impl FnOnce(&mut RetryBudget) -> T) -> T {
        let update_budget = |budgets: &mut RetryBudgets| match call.kind {
            CallKind::Read | CallKind::Query => update(&mut budgets.reads),
            _ => update(&mut budgets.writes),
        };
        match call.session {
            Some(session) => update_budget(&mut session.lock().retry_budgets),
            None => update_budget(&mut self.0.retry_budgets.lock()),
        }
    }

    fn is_excluded(&self, url: &Url) -> bool {
        self.0.exclusion_ends.lock().get(url).is_some_and(|end| *end > Instant::now())
    }

    /// Moves on to the next URL that is not excluded, after an attempt on `url` has failed.
    fn leave_url(&self, url: &Url, has_replied: bool) {
        let (mut ends, now) = (self.0.exclusion_ends.lock(), Instant::now());
        ends.insert(url.clone(), if has_replied { now } else { now + URL_EXCLUSION_TIME });
        ends.retain(|_, end| *end > now);
        let current_index = self.0.url_index.load(Relaxed);
        // Concurrent failures on one URL advance the index once.
        if self.0.urls[current_index] == *url {
            let urls = &self.0.urls;
            let indexes = (1..=urls.len()).map(|offset| (current_index + offset) % urls.len());
            let next_index = indexes.min_by_key(|&index| ends.get(&urls[index]));
            self.0.url_index.store(next_index.expect("urls is not empty"), Relaxed);
        }
    }
}
