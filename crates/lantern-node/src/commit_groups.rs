//! Lets commits that will share a segment be handled together.
//!
//! A commit that arrives alone runs on cold CPU caches, and then waits for the next segment anyway. So on
//! a busy node it does that waiting first: the server holds it, before it has read its body, until
//! [`MAX_GROUP_SIZE`] commits are held or the flush is [`FLUSH_MARGIN`] away. The whole group then runs
//! on warm caches, and reaches the segment that each of its commits would have reached.
//!
//! That is true only for a commit that is sequenced at once on this node's shared stream. One that is
//! forwarded or evaluated could have used the time. The server cannot tell them apart, so the node holds
//! commits only while all of those since the start of the previous flush interval were of the first kind.
//! `journal/commit-groups.md` has the measurements.

use std::time::Duration;

use lantern_log::Stream;
use lantern_runtime::{Runtime, yield_to_woken_task};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::{Node, admission::MAX_INLINE_BODY_BYTES};

/// A full group takes about half a millisecond, for which it delays the queries on its I/O thread.
const MAX_GROUP_SIZE: usize = 16;

/// This covers a full group and the millisecond by which a timer may be late, with room to spare.
const FLUSH_MARGIN: Duration = Duration::from_millis(3);

/// With fewer commits between two flushes, the timer of a group would cost what the group saves.
const MIN_INTERVAL_COMMIT_COUNT: usize = 8;

pub(crate) struct CommitGroups {
    runtime: Runtime,
    state: Mutex<GroupState>,
    release_event: Notify,
}

#[derive(Default)]
struct GroupState {
    /// The end of the current flush interval.
    flush_time: Duration,
    /// The commits of that interval that were sequenced at once, and whether there was any other.
    direct_count: usize,
    has_other_commit: bool,
    /// Whether the previous interval had enough commits, all of which were sequenced at once.
    was_uniform: bool,
    held_count: usize,
    /// The number of groups that have been released.
    group_index: u64,
}

impl CommitGroups {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Mutex::default(), release_event: Notify::new() }
    }

    /// Records a commit that was sequenced at once on `stream`.
    pub fn record_direct_commit(&self, stream: &Stream) {
        match stream.get_id().is_dedicated() {
            true => self.record_other_commit(),
            false => self.record_shared_commit(|| stream.get_next_flush_time()),
        }
    }

    /// Records a commit that holding would have delayed.
    pub fn record_other_commit(&self) {
        self.state.lock().has_other_commit = true;
    }

    fn record_shared_commit(&self, get_flush_time: impl FnOnce() -> Duration) {
        let mut state = self.state.lock();
        let flush_time = (self.runtime.now() >= state.flush_time).then(get_flush_time);
        if let Some(flush_time) = flush_time.filter(|time| *time != state.flush_time) {
            state.was_uniform =
                state.direct_count >= MIN_INTERVAL_COMMIT_COUNT && !state.has_other_commit;
            (state.flush_time, state.direct_count, state.has_other_commit) = (flush_time, 0, false);
        }
        state.direct_count += 1;
    }

    /// Returns when the caller's group is released, or at once if the node holds no commits now.
    async fn wait_for_group(&self) {
        let (release, max_wait, held_count, group_index) = {
            let mut state = self.state.lock();
            let max_wait = state.flush_time.saturating_sub(self.runtime.now() + FLUSH_MARGIN);
            if max_wait.is_zero() || !state.was_uniform || state.has_other_commit {
                return;
            }
            state.held_count += 1;
            (self.release_event.notified(), max_wait, state.held_count, state.group_index)
        };
        match held_count {
            // The first commit has the group's timer, so it also releases the group if it is cancelled.
            1 => {
                let _guard = scopeguard::guard((), |()| self.release_group(group_index));
                let _ = Box::pin(timeout(max_wait, release)).await;
            }
            MAX_GROUP_SIZE => {
                self.release_group(group_index);
                // This keeps the commits in the order of their arrival.
                yield_to_woken_task().await;
            }
            _ => release.await,
        }
    }

    fn release_group(&self, group_index: u64) {
        let mut state = self.state.lock();
        if state.group_index == group_index {
            (state.group_index, state.held_count) = (group_index + 1, 0);
            self.release_event.notify_waiters();
        }
    }
}

impl Node {
    /// Delays a client's commit, whose unread body has `body_bytes`, for as long as that does not delay
    /// its acknowledgement. Commits that are handled together take less CPU time.
    pub async fn wait_for_commit_group(&self, body_bytes: u64) {
        if body_bytes <= MAX_INLINE_BODY_BYTES as u64 {
            self.0.admission.commit_groups.wait_for_group().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
    use tokio::time::{Instant, sleep};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(20);

    /// Starts a flush interval with `commit_count` commits that were sequenced at once.
    fn start_interval(groups: &CommitGroups, commit_count: usize) {
        let flush_time = groups.runtime.now() + INTERVAL;
        (0..commit_count).for_each(|_| groups.record_shared_commit(|| flush_time));
    }

    /// Returns groups at the start of an interval that follows one with `commit_count` commits.
    async fn create_groups(commit_count: usize) -> CommitGroups {
        let groups = CommitGroups::new(Runtime::new_simulated(1));
        start_interval(&groups, commit_count);
        sleep(INTERVAL).await;
        start_interval(&groups, 1);
        groups
    }

    fn is_holding(groups: &CommitGroups) -> bool {
        groups.wait_for_group().now_or_never().is_none()
    }

    #[tokio::test(start_paused = true)]
    async fn group_is_released_in_order_when_it_is_full_or_the_flush_is_near() {
        let (groups, start_time) = (create_groups(8).await, Instant::now());
        let send_commit = async |index: u64| {
            sleep(Duration::from_millis(index / 2)).await;
            groups.wait_for_group().await;
            (index, start_time.elapsed().as_millis() as u64)
        };
        // Two commits arrive in each of the first 8 ms, and one in each later millisecond.
        let indexes = (0..16).chain((16..40).step_by(2));
        let commits = FuturesUnordered::from_iter(indexes.clone().map(send_commit));
        let get_release_ms = |index| if index < 16 { 7 } else { 17.max(index / 2) };
        let mut releases: Vec<_> = commits.collect().await;
        assert!(releases.is_sorted_by_key(|(index, _)| (index / 2).min(7)), "{releases:?}");
        releases.sort_unstable();
        assert_eq!(releases, Vec::from_iter(indexes.map(|index| (index, get_release_ms(index)))));
    }

    #[tokio::test(start_paused = true)]
    async fn cancellation_of_the_first_commit_releases_its_group() {
        let groups = create_groups(8).await;
        let [mut first, mut second] = [(); 2].map(|()| Box::pin(groups.wait_for_group()));
        assert!((&mut first).now_or_never().is_none() && (&mut second).now_or_never().is_none());
        drop(first);
        assert!(second.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn commits_are_not_held_at_a_low_rate_or_near_one_that_could_use_the_time() {
        assert!(!is_holding(&create_groups(7).await));
        let groups = create_groups(8).await;
        assert!(is_holding(&groups));
        groups.record_other_commit();
        for is_expected in [false, false, true] {
            start_interval(&groups, 8);
            assert_eq!(is_holding(&groups), is_expected);
            sleep(INTERVAL).await;
        }
    }
}
