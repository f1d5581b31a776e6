//! Bounds the tail of the log, and with it the time of a takeover, by requesting checkpoints. On a
//! slow link, commits also wait for them.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use lantern_log::{Stream, StreamTail, TenantTail};

use super::{Ownership, table::OpenTenant, takeover_budget::TailLimits};

/// Every successor reads the segments after the newest pack. They are many only in a dedicated
/// stream, which has no packs, and while the link has no capacity for packs.
const MAX_UNPACKED_SEGMENT_COUNT: f64 = 1200.0;

/// Keeps deleted data from staying in the log of a quiet node for long.
const MAX_TAIL_AGE: Duration = Duration::from_secs(300);

/// A tenant is due at this fraction of the bound, which leaves the rest for its checkpoint.
const DUE_FILL: f64 = 0.9;

/// A group of equally old tenants is checkpointed over this fraction of the bound.
const SPREAD_FILL: f64 = 0.7;

/// A corrupt tenant may pin the shared stream up to this multiple of the bound.
const MAX_CORRUPT_FILL: f64 = 2.0;

/// Commits are refused before the unpacked tail reaches this multiple of `max_tail_bytes`.
const MAX_TAIL_FILL: u64 = 4;

/// Dedicated streams share the node's bound, but each gets at least this fraction of it.
const MIN_DEDICATED_SHARE: f64 = 1.0 / 32.0;

/// After a takeover, hundreds of small memtables exceed the bound at once. Builds beyond those that
/// the bucket uploads concurrently would only wait, each with several times its memtable's memory.
const MAX_CONCURRENT_CHECKPOINT_COUNT: usize = 64;

/// Returns how many tenants must be checkpointing now. `fills` says how far back the oldest batch
/// of each is, as a fraction of the bound, oldest first.
///
/// After a start or a takeover all tenants are equally old and would be due together, in every
/// round. So this schedules backwards from the deadlines at a fixed rate: the oldest tenants start
/// early only as far as the later ones could not all start in time otherwise.
fn count_due_tenants(fills: &[f64]) -> usize {
    let starts_per_fill = fills.len() as f64 / SPREAD_FILL;
    let count_late_starts = |(index, fill): (usize, &f64)| {
        let remaining_start_count = ((DUE_FILL - fill) * starts_per_fill).ceil() as usize;
        (index + 1).saturating_sub(remaining_start_count)
    };
    fills.iter().enumerate().map(count_late_starts).max().unwrap_or(0)
}

impl Ownership {
    /// Returns the shared stream and the dedicated ones of the open tenants.
    pub fn list_streams(&self) -> Vec<Stream> {
        let tenants = self.table.list_open();
        let streams = tenants.iter().map(|open| open.tenant.get_log().get_stream());
        let dedicated = streams.filter(|stream| stream.get_id().is_dedicated()).cloned();
        dedicated.chain(self.shared_stream.get_current()).collect()
    }

    /// Requests the checkpoints that the tail bound and the memory limit need, and tells
    /// admission how much space is left. `tenants` has every tenant with a dedicated tail.
    pub(super) fn bound_tails(&self, tenants: &[Arc<OpenTenant>], limits: TailLimits) {
        self.bound_dedicated_tails(tenants);
        let stream = self.shared_stream.get_current().filter(|stream| !stream.is_stopped());
        let tail = stream.as_ref().map(Stream::get_tail).unwrap_or_default();
        if let Some(stream) = &stream {
            let (id, slot) = (stream.get_id().to_string(), tail.first_unconfirmed_slot);
            self.context.cluster.report_stream_progress(id, slot.0);
        }
        let free_tail_bytes =
            stream.map_or(u64::MAX, |stream| self.bound_shared_tail(&stream, &tail));
        let memtable_bytes = self.context.tenant_context.get_metrics().memtable_bytes;
        let max_bytes = limits.checkpoint_bytes.min(self.context.options.max_tail_bytes);
        self.bound_memtables(&tail, memtable_bytes, max_bytes);
        self.pace_commits(tenants, &limits);
        self.bound_run_headers();
        let free_memtable_bytes =
            self.context.memory.get_memtable_limit().saturating_sub(memtable_bytes);
        self.admission.set_free_log_bytes(free_tail_bytes.min(free_memtable_bytes));
    }

    /// Makes commits wait for checkpoints if the link is slow, and starts those of large tenants early.
    fn pace_commits(&self, tenants: &[Arc<OpenTenant>], limits: &TailLimits) {
        self.context.log.set_max_unpacked_bytes(limits.max_unpacked_bytes);
        let pacer = self.context.tenant_context.get_tail_pacer();
        pacer.set_min_limit(limits.min_link_max_bytes);
        pacer.set_limit(limits.max_bytes, limits.is_link_slow);
        for open in tenants {
            if open.tenant.get_uncovered_bytes() > limits.tenant_checkpoint_bytes {
                open.tenant.request_checkpoint();
            }
        }
    }

    /// Returns `tail` as a fraction of the bound that it is closest to, for a stream that has
    /// `share` of the node's bounds on size.
    fn get_fill(&self, tail: &TenantTail, share: f64) -> f64 {
        let options = &self.context.options;
        let segment_fill = tail.segment_count as f64 / options.max_tail_segment_count as f64;
        let size_fill = segment_fill
            .max(tail.unpacked_segment_count as f64 / MAX_UNPACKED_SEGMENT_COUNT)
            .max(tail.unpacked_bytes as f64 / options.max_tail_bytes as f64);
        (size_fill / share).max(tail.age.div_duration_f64(MAX_TAIL_AGE))
    }

    /// Returns the bytes by which the tail may still grow.
    fn bound_shared_tail(&self, stream: &Stream, tail: &StreamTail) -> u64 {
        let fills: Vec<f64> = tail.tenants.iter().map(|tail| self.get_fill(tail, 1.0)).collect();
        for (pin, fill) in tail.tenants.iter().zip(&fills).take(count_due_tenants(&fills)) {
            let Some(open) = self.table.find_open(&pin.tenant) else { continue };
            open.tenant.request_checkpoint();
            if *fill > MAX_CORRUPT_FILL
                && let Some(failure) = open.tenant.get_statistics().failure
            {
                // It will never checkpoint. Its neighbours reopen on a new stream without it.
                tracing::error!(tenant = %open.name, %failure, "a corrupt tenant pins the stream");
                self.unavailable.insert_tenant(&open.name, failure, self.context.runtime.now());
                stream.abandon();
            }
        }
        let unpacked_bytes = tail.tenants.first().map_or(0, |oldest| oldest.unpacked_bytes);
        self.context
            .options
            .max_tail_bytes
            .saturating_mul(MAX_TAIL_FILL)
            .saturating_sub(unpacked_bytes)
    }

    fn bound_dedicated_tails(&self, tenants: &[Arc<OpenTenant>]) {
        let find_tail = |open: &OpenTenant| {
            let stream = open.tenant.get_log().get_stream();
            stream.get_id().is_dedicated().then(|| stream.get_tail().tenants.pop())?
        };
        let tails: Vec<_> =
            tenants.iter().filter_map(|open| Some((open, find_tail(open)?))).collect();
        let share = (1.0 / tails.len() as f64).max(MIN_DEDICATED_SHARE);
        for (open, _) in tails.iter().filter(|(_, tail)| self.get_fill(tail, share) > DUE_FILL) {
            open.tenant.request_checkpoint();
        }
    }

    /// Frees the run headers of the least recently used tenants while there are too many.
    fn bound_run_headers(&self) {
        let is_over_limit = || {
            self.context.tenant_context.get_metrics().index_bytes
                > self.context.memory.get_index_limit()
        };
        if is_over_limit() {
            let mut tenants = self.table.list_open();
            tenants.sort_by_cached_key(|open| open.use_tracker.get_state());
            for open in tenants.into_iter().take_while(|_| is_over_limit()) {
                open.tenant.release_headers();
            }
        }
    }

    /// Bounds the uncovered records, which take memory here and which the successors would read.
    ///
    /// A tenant that writes `r` bytes a second and checkpoints every `t` seconds holds `r * t / 2`.
    /// For a given sum of those, the checkpoints are fewest if `r * t * t`, which is its size times
    /// its age, is the same for all tenants.
    fn bound_memtables(&self, tail: &StreamTail, memtable_bytes: u64, max_bytes: u64) {
        let target_bytes = self.context.memory.get_memtable_target();
        let mut excess_bytes = memtable_bytes.saturating_sub(target_bytes.min(max_bytes));
        if excess_bytes == 0 {
            return;
        }
        let ages: BTreeMap<_, _> = tail.tenants.iter().map(|pin| (&pin.tenant, pin.age)).collect();
        let tenants = self.table.list_open();
        let mut sizes: Vec<_> =
            tenants.iter().map(|open| (open.tenant.get_memtable_bytes(), open)).collect();
        // The records of the other tenants are in dedicated streams, or pin those of failed nodes.
        sizes.sort_by_cached_key(|(size, open)| {
            Reverse(u128::from(*size) * ages.get(&open.name).unwrap_or(&MAX_TAIL_AGE).as_millis())
        });
        for (size, open) in sizes.into_iter().take(MAX_CONCURRENT_CHECKPOINT_COUNT) {
            if excess_bytes > 0 {
                open.tenant.request_checkpoint();
                excess_bytes = excess_bytes.saturating_sub(size);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ages 200 tenants that start together by 1/240 of the bound a tick, for 10 rounds.
    #[test]
    fn equally_old_tenants_are_spread_out_and_stay_within_the_bound() {
        let mut fills = vec![0.0; 200];
        let mut due_counts = Vec::new();
        for _ in 0..2400 {
            fills.iter_mut().for_each(|fill| *fill += 1.0 / 240.0);
            assert!(fills[0] < 0.95);
            let due_count = count_due_tenants(&fills);
            fills[..due_count].fill(0.0);
            fills.rotate_left(due_count);
            due_counts.push(due_count);
        }
        assert!(due_counts.iter().all(|count| *count <= 2), "{due_counts:?}");
        // Checkpointing each tenant exactly when it is due would take 2,222.
        assert!(due_counts.iter().sum::<usize>() < 2400);
    }
}
