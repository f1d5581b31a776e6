//! Derives the earliest arrival of a connection's next request from the times when its socket was empty.

use std::{pin::pin, time::Duration};

use lantern_runtime::Timestamp;
use parking_lot::Mutex;

/// A socket that is not seen empty for this long has been unattended. Its sender may then have older
/// requests outside the socket, so the bound from before stays in force for one of the next two times.
const MIN_UNATTENDED_DURATION: Duration = Duration::from_secs(1);

/// If the whole host was paused, the packets in its network device reach the socket within this time.
const DEVICE_DRAIN_DURATION: Duration = Duration::from_millis(200);

/// A sender that was blocked by flow control or by the TLS handshake gets this time to send its queue.
const SENDER_DRAIN_DURATION: Duration = Duration::from_secs(3);

/// Fewer unread bytes fill no receive window.
const MIN_WINDOW_BYTES: usize = 16 << 10;

pub(crate) struct SocketBacklog(Mutex<BacklogState>);

struct BacklogState {
    /// When the socket was last seen empty.
    empty_time: Timestamp,
    /// The bytes that have been read since then.
    read_bytes: usize,
    is_in_handshake: bool,
    /// The `empty_time` before an unattended period, and the monotonic time until which it applies.
    retained_bound: Option<(Timestamp, Duration)>,
    /// The bound of the oldest bytes that TLS or HTTP have read, and may not have passed to a request.
    buffered_bound: Option<Timestamp>,
    /// Whether the last read found nothing. TLS and HTTP read only when they have no complete frame.
    is_read_pending: bool,
    idle_duration: Duration,
}

impl BacklogState {
    fn get_unread_bound(&self) -> Timestamp {
        self.retained_bound.map_or(self.empty_time, |(bound, _)| bound)
    }
}

impl SocketBacklog {
    pub(super) fn new(connect_time: Timestamp, is_in_handshake: bool) -> Self {
        Self(Mutex::new(BacklogState {
            empty_time: connect_time,
            read_bytes: 0,
            is_in_handshake,
            retained_bound: None,
            buffered_bound: None,
            is_read_pending: false,
            idle_duration: Duration::ZERO,
        }))
    }

    /// Returns a time before which no byte has arrived that has yet to be passed to a request.
    pub(super) fn get_earliest_arrival(&self) -> Timestamp {
        let state = self.0.lock();
        state.buffered_bound.unwrap_or(state.get_unread_bound())
    }

    /// Returns the total time in which the node has kept up with the socket.
    pub(super) fn get_idle_duration(&self) -> Duration {
        self.0.lock().idle_duration
    }

    /// Records that the socket was empty at `time` or later.
    pub(super) fn record_empty_socket(&self, time: Timestamp) {
        let mut state = self.0.lock();
        let previous_time = state.empty_time;
        let Some(interval) = time.monotonic_time.checked_sub(previous_time.monotonic_time) else {
            return;
        };
        state.retained_bound.take_if(|(_, end_time)| *end_time <= time.monotonic_time);
        if time.measure_time_since(previous_time) < MIN_UNATTENDED_DURATION {
            state.idle_duration += interval;
        } else {
            let drain_duration = match state.is_in_handshake || state.read_bytes >= MIN_WINDOW_BYTES
            {
                true => SENDER_DRAIN_DURATION,
                false => DEVICE_DRAIN_DURATION,
            };
            state
                .retained_bound
                .get_or_insert((previous_time, time.monotonic_time + drain_duration));
        }
        (state.empty_time, state.read_bytes) = (time, 0);
    }

    /// Records a read of `byte_count` bytes, which is `None` if the read is pending. `bound` is the
    /// result of [`Self::get_earliest_arrival`] before that read.
    pub(super) fn record_read(&self, bound: Timestamp, byte_count: Option<usize>) {
        let mut state = self.0.lock();
        state.is_read_pending = byte_count.is_none();
        if let Some(byte_count) = byte_count {
            state.read_bytes += byte_count;
            state.buffered_bound = Some(bound);
        }
    }

    pub(crate) fn finish_handshake(&self) {
        self.0.lock().is_in_handshake = false;
    }

    /// Runs the TLS handshake or the HTTP `connection` of this socket.
    /// HTTP/2 reads all that it can before it starts the first
    /// request, so the bound of the bytes that it has read ends only with its poll.
    pub(crate) async fn run_connection<F: Future>(&self, connection: F) -> F::Output {
        let mut connection = pin!(connection);
        std::future::poll_fn(|context| {
            let result = connection.as_mut().poll(context);
            let mut state = self.0.lock();
            if state.is_read_pending {
                state.buffered_bound = None;
            }
            result
        })
        .await
    }
}
