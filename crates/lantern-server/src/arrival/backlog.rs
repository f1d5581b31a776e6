//! Derives the earliest arrival of a connection's next request from the times when its socket was empty.
//!
//! A connection is *interrupted* if the node does not attend to its socket, or if its client stalls in
//! the middle of a TLS record or an HTTP/2 frame. Whatever it delivers until
//! [`DRAIN_DURATION`] after an interruption counts as having arrived before that.
//!
//! TCP doubles the time between retransmissions, so after a long pause of the host, no waiting time
//! covers them. A client's connection therefore *expires* in a long interruption: it keeps its bound
//! until the listener has closed it.

use std::{pin::pin, time::Duration};

use lantern_runtime::Timestamp;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::MIN_STALL_DURATION;

/// A socket that is not seen empty for this long has been unattended.
const MIN_UNATTENDED_DURATION: Duration = Duration::from_secs(1);

/// Flow control, the TLS handshake or a pause of the whole host may have kept older requests in the
/// client. It gets this time to send or retransmit them.
const DRAIN_DURATION: Duration = Duration::from_secs(3);

/// A client's connection expires when an [`Outage`] reaches this length. Its requests then have the other
/// half of their deadline left.
const EXPIRY_DURATION: Duration = Duration::from_secs(10);

/// Unattended periods that follow each other so closely that no retransmission need fall between them.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    pub start_time: Timestamp,
    end_time: Timestamp,
}

impl Outage {
    /// Returns the outage that ends with the period from `start_time` to `end_time`, or `None` if the
    /// socket was attended to in that period.
    pub fn extend(
        previous: Option<Self>,
        start_time: Timestamp,
        end_time: Timestamp,
    ) -> Option<Self> {
        (end_time.measure_time_since(start_time) >= MIN_UNATTENDED_DURATION).then(|| {
            let previous = previous.filter(|outage| outage.may_delay_bytes_until(start_time));
            Self { start_time: previous.map_or(start_time, |outage| outage.start_time), end_time }
        })
    }

    fn get_duration(self) -> Duration {
        self.end_time.measure_time_since(self.start_time)
    }

    /// TCP waits for each retransmission about as long as for all earlier ones together.
    pub fn may_delay_bytes_until(self, time: Timestamp) -> bool {
        time.measure_time_since(self.end_time) < self.get_duration() + DRAIN_DURATION
    }
}

pub(crate) struct SocketBacklog {
    state: Mutex<BacklogState>,
    expiry: Notify,
}

struct BacklogState {
    /// When the socket was last seen empty.
    empty_time: Timestamp,
    /// The start of the latest interruption, and the monotonic time until which it is the bound.
    interruption: Option<(Timestamp, Duration)>,
    last_outage: Option<Outage>,
    /// When the first bytes after `last_outage` were read. Their acknowledgement ends the client's backoff.
    resumption_time: Option<Timestamp>,
    /// Whether `interruption` lasts until the connection is closed.
    is_expired: bool,
    /// A peer's connection never expires, because its messages carry their own deadlines.
    is_peer: bool,
    /// The bound of the oldest bytes that TLS or HTTP have read, and may not have passed to a request.
    buffered_bound: Option<Timestamp>,
    /// The bound of the bytes of the last read, which is `None` once HTTP has read them all.
    last_read_bound: Option<Timestamp>,
    /// `empty_time` when the last bytes were read.
    last_input_time: Timestamp,
    /// Whether the last bytes have ended inside a record or a frame.
    has_incomplete_input: bool,
    /// The time since the last bytes in which the node has attended to the socket.
    silent_duration: Duration,
    /// The sum of the silent durations that were no stalls.
    progress_duration: Duration,
}

impl BacklogState {
    fn get_unread_bound(&self) -> Timestamp {
        self.interruption.map_or(self.empty_time, |(start_time, _)| start_time)
    }

    fn record_interruption(&mut self, start_time: Timestamp, end_time: Timestamp) {
        self.interruption = Some((start_time, end_time.monotonic_time + DRAIN_DURATION));
    }
}

impl SocketBacklog {
    pub(crate) fn new(connect_time: Timestamp) -> Self {
        let state = Mutex::new(BacklogState {
            empty_time: connect_time,
            interruption: None,
            last_outage: None,
            resumption_time: None,
            is_expired: false,
            is_peer: false,
            buffered_bound: None,
            last_read_bound: None,
            last_input_time: connect_time,
            has_incomplete_input: false,
            silent_duration: Duration::ZERO,
            progress_duration: Duration::ZERO,
        });
        Self { state, expiry: Notify::new() }
    }

    /// Records that the connection carries a peer's messages.
    pub(super) fn record_peer_request(&self) {
        let mut state = self.state.lock();
        (state.is_peer, state.is_expired) = (true, false);
    }

    pub(crate) fn is_peer(&self) -> bool {
        self.state.lock().is_peer
    }

    /// Waits until the connection has expired, so that it must be closed.
    pub(crate) async fn wait_for_expiry(&self) {
        self.expiry.notified().await
    }

    /// Returns a time before which no byte has arrived that has yet to be passed to a request.
    pub(crate) fn get_earliest_arrival(&self) -> Timestamp {
        let state = self.state.lock();
        state.buffered_bound.unwrap_or(state.get_unread_bound())
    }

    /// Returns a time before which no byte has arrived that is still in the socket.
    pub(super) fn get_unread_bound(&self) -> Timestamp {
        self.state.lock().get_unread_bound()
    }

    /// Returns the total time in which the node has waited for a client that went on sending.
    pub(super) fn get_progress_duration(&self) -> Duration {
        self.state.lock().progress_duration
    }

    /// Records that the socket was empty at `time` or later.
    pub(crate) fn record_empty_socket(&self, time: Timestamp) {
        let mut state = self.state.lock();
        let previous_time = state.empty_time;
        let Some(interval) = time.monotonic_time.checked_sub(previous_time.monotonic_time) else {
            return;
        };
        let is_drained = (state.resumption_time)
            .is_some_and(|time| previous_time.measure_time_since(time) >= DRAIN_DURATION);
        let previous_outage = state.last_outage.filter(|_| !state.is_peer && !is_drained);
        match Outage::extend(previous_outage, previous_time, time) {
            None => {
                state.silent_duration += interval;
                if !state.is_expired {
                    state.interruption.take_if(|(_, end_time)| *end_time <= time.monotonic_time);
                }
            }
            Some(_) if state.is_expired => {}
            Some(outage) => {
                (state.last_outage, state.resumption_time) = (Some(outage), None);
                state.record_interruption(outage.start_time, time);
                if !state.is_peer && outage.get_duration() >= EXPIRY_DURATION {
                    state.is_expired = true;
                    self.expiry.notify_one();
                }
            }
        }
        state.empty_time = time;
    }

    /// Records a read that has returned bytes. `bound` is [`Self::get_unread_bound`] before that read.
    pub(super) fn record_read(&self, mut bound: Timestamp) {
        let mut state = self.state.lock();
        let silent_duration = std::mem::take(&mut state.silent_duration);
        if silent_duration < MIN_STALL_DURATION {
            state.progress_duration += silent_duration;
        }
        let end_time = state.empty_time;
        state.resumption_time.get_or_insert(end_time);
        let start_time = std::mem::replace(&mut state.last_input_time, end_time);
        if std::mem::take(&mut state.has_incomplete_input)
            && end_time.measure_time_since(start_time) >= MIN_STALL_DURATION
        {
            if start_time.monotonic_time < bound.monotonic_time {
                bound = start_time;
            }
            state.record_interruption(bound, end_time);
        }
        state.last_read_bound = Some(bound);
        state.buffered_bound.get_or_insert(bound);
    }

    /// Records that HTTP has read all bytes, also those that TLS has decrypted.
    pub(crate) fn record_pending_read(&self) {
        self.state.lock().last_read_bound = None;
    }

    /// Records that a read is pending in the middle of a record or a frame.
    pub(crate) fn record_incomplete_input(&self) {
        self.state.lock().has_incomplete_input = true;
    }

    /// Runs the TLS handshake or the HTTP `connection` of this socket. Both read only when they have no
    /// complete frame, so only the bytes of their last read can be waiting after a poll. Within a poll,
    /// HTTP/2 reads all that it can before it starts the first request.
    pub(crate) async fn run_connection<F: Future>(&self, connection: F) -> F::Output {
        let mut connection = pin!(connection);
        std::future::poll_fn(|context| {
            let result = connection.as_mut().poll(context);
            let mut state = self.state.lock();
            state.buffered_bound = state.last_read_bound;
            result
        })
        .await
    }
}
