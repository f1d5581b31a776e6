//! Bounds the bytes of bulk transfers in flight, so that they do not fill the node's network link.
//!
//! Every queued byte delays log segments and failure probes. Unbounded, a cold cache puts a gigabyte
//! in flight, the node's probes time out, and its tenants move to other cold nodes
//! (journal/transfer-window.md). The link's speed is unknown, so the window follows the transfer
//! times: it settles where half of the transfers take longer than they would on an idle link.

use std::time::Duration;

use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The unit of the window. Smaller transfers bypass it.
const UNIT_BYTES: u64 = 64 << 10;
/// One connection has no more than this in the network, however large its object is.
const MAX_TRANSFER_UNITS: u64 = (8 << 20) / UNIT_BYTES;
const MIN_UNITS: usize = 2 * MAX_TRANSFER_UNITS as usize;
const INITIAL_UNITS: usize = 4 * MIN_UNITS;
const MAX_UNITS: usize = 32 * MIN_UNITS;
/// A third of what one S3 connection carries.
const EXPECTED_BYTES_PER_SECOND: f64 = 30e6;

pub(crate) struct TransferWindow {
    free_units: Semaphore,
    unit_count: Mutex<usize>,
    /// A transfer is slow if it takes longer than this, plus its size at the expected rate. Of two
    /// windows on one link, the one with the lower value shrinks first.
    tolerated_latency: Duration,
}

impl TransferWindow {
    pub(crate) fn new(tolerated_latency: Duration) -> Self {
        let unit_count = Mutex::new(INITIAL_UNITS);
        Self { free_units: Semaphore::new(INITIAL_UNITS), unit_count, tolerated_latency }
    }

    /// Runs `transfer`, which moves `size` bytes, once the window has room for it.
    pub(crate) async fn run_transfer<T, E>(
        &self,
        runtime: &Runtime,
        size: u64,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let transfer_units = (size / UNIT_BYTES).min(MAX_TRANSFER_UNITS) as u32;
        if transfer_units == 0 {
            return transfer.await;
        }
        let permit = self.free_units.acquire_many(transfer_units).await;
        let permit = permit.expect("the semaphore is never closed");
        let transfer_time = Duration::from_secs_f64(size as f64 / EXPECTED_BYTES_PER_SECOND);
        let deadline = runtime.now() + self.tolerated_latency + transfer_time;
        let output = transfer.await?;
        self.adjust_size(permit, runtime.now() > deadline);
        Ok(output)
    }

    fn adjust_size(&self, mut permit: SemaphorePermit<'_>, is_slow: bool) {
        let step = permit.num_permits().div_ceil(2);
        let mut unit_count = self.unit_count.lock();
        if is_slow {
            let step = step.min(*unit_count - MIN_UNITS);
            permit.split(step).expect("the step is at most the permit's size").forget();
            *unit_count -= step;
        } else if self.free_units.available_permits() < MAX_TRANSFER_UNITS as usize {
            let step = step.min(MAX_UNITS - *unit_count);
            self.free_units.add_permits(step);
            *unit_count += step;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep_until};

    use super::*;

    /// Sends 2,000 transfers of 4 MiB at once over a first-in, first-out link. Returns the queueing
    /// delay of the last one, and the throughput in bytes a second.
    async fn measure_link(bytes_per_second: f64) -> (Duration, f64) {
        let (size, transfer_count) = (4u64 << 20, 2000);
        let (runtime, start_time) = (Runtime::new_simulated(1), Instant::now());
        let window = TransferWindow::new(Duration::from_millis(150));
        let link_free_time = Cell::new(start_time);
        let transfer = async || {
            let queueing_delay = link_free_time.get().saturating_duration_since(Instant::now());
            let transfer_time = Duration::from_secs_f64(size as f64 / bytes_per_second);
            link_free_time.set(Instant::now() + queueing_delay + transfer_time);
            sleep_until(link_free_time.get() + Duration::from_millis(90)).await;
            Ok::<_, ()>(queueing_delay)
        };
        let delays =
            join_all((0..transfer_count).map(|_| window.run_transfer(&runtime, size, transfer())));
        let last_delay = delays.await.pop().unwrap().unwrap();
        (last_delay, (size * transfer_count) as f64 / start_time.elapsed().as_secs_f64())
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_fills_a_link_without_a_long_queue() {
        for bytes_per_second in [100e6, 1.25e9] {
            let (queueing_delay, throughput) = measure_link(bytes_per_second).await;
            assert!(queueing_delay < Duration::from_millis(400), "{queueing_delay:?}");
            assert!(throughput > 0.9 * bytes_per_second, "{throughput}");
        }
    }
}
