//! The side of a message stream that answers the messages.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    panic::AssertUnwindSafe,
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use axum::{BoxError, body::Body};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use lantern_runtime::{AbortOnDrop, Runtime};
use lantern_scheduler::{MemoryLedger, MemoryUse, Reservation};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::frames::{Frame, FrameDecoder, FrameKind, MAX_PAYLOAD_BYTES, TARGET_CHUNK_BYTES};
use crate::body::STALL_TIMEOUT;

struct StreamServer<H> {
    runtime: Runtime,
    ledger: MemoryLedger,
    handle_message: H,
    state: Mutex<ServerState>,
}

#[derive(Default)]
struct ServerState {
    /// The tasks of the unanswered messages, by id.
    handlers: BTreeMap<u64, AbortOnDrop<()>>,
    last_accepted_id: u64,
    /// The queue of the response's body. The payload of a reply is its unsent rest.
    frames: VecDeque<(Frame, Reservation)>,
    body_waker: Option<Waker>,
    /// When the body last took a chunk, or else when `frames` stopped being empty.
    progress_time: Option<Instant>,
    /// Whether further messages are ignored.
    is_closing: bool,
}

/// Answers each message in the `request` body with `handle_message`, in a task of its own, and returns
/// the body of the response. It accepts no message after `shutdown` has completed. `handle_message` is
/// called before the next chunk of `request` is read, and only its future runs in the task.
pub(crate) fn serve_stream<F: Future<Output = Bytes> + Send + 'static>(
    runtime: &Runtime,
    ledger: &MemoryLedger,
    request: Body,
    shutdown: impl Future<Output = ()> + Send + 'static,
    handle_message: impl Fn(Bytes) -> F + Send + Sync + 'static,
) -> Body {
    let (ledger, state) = (ledger.clone(), Mutex::default());
    let server = Arc::new(StreamServer { runtime: runtime.clone(), ledger, handle_message, state });
    let task_server = server.clone();
    let reader = runtime.spawn(async move {
        // This also runs when the response's body is dropped, which aborts this task.
        let server = scopeguard::guard(task_server, |server| server.cancel_handlers());
        let mut receive = pin!(async {
            tokio::select! {
                biased;
                result = server.receive_frames(request) => result,
                () = server.wait_for_stall() => {
                    Err(format!("the peer has read no reply for {STALL_TIMEOUT:?}").into())
                }
            }
        });
        let result = tokio::select! {
            biased;
            () = shutdown => {
                server.update_state(ServerState::stop_accepting);
                receive.await
            }
            result = &mut receive => result,
        };
        if let Err(error) = result {
            tracing::debug!(%error, "a peer's message stream failed");
        }
    });
    let reader = reader.abort_on_drop();
    Body::from_stream(stream::poll_fn(move |context| {
        let _reader = &reader;
        server.state.lock().poll_chunk(context).map(|chunk| chunk.map(Ok::<_, Infallible>))
    }))
}

impl<F: Future<Output = Bytes> + Send + 'static, H: Fn(Bytes) -> F + Send + Sync + 'static>
    StreamServer<H>
{
    async fn receive_frames(self: &Arc<Self>, request: Body) -> Result<(), BoxError> {
        let (mut chunks, mut decoder) = (request.into_data_stream(), FrameDecoder::default());
        while let Some(mut chunk) = chunks.next().await.transpose()? {
            while let Some(frame) = decoder.decode_frame(&mut chunk)? {
                match frame.kind {
                    FrameKind::Message => self.start_handler(frame),
                    FrameKind::Cancel => self.update_state(|state| state.cancel_message(frame.id)),
                    kind => return Err(format!("the peer sent a {kind:?} frame").into()),
                }
                // A backlog then stays in the flow-control window, instead of in the pool's queue.
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(())
    }

    /// Completes when a reply has been queued for [`STALL_TIMEOUT`] while the body took nothing. Flow
    /// control stops the writes to a frozen peer, so the socket's write timeout does not detect it.
    async fn wait_for_stall(&self) {
        loop {
            let now = Instant::now();
            let progress_time = {
                let state = self.state.lock();
                state.progress_time.filter(|_| !state.frames.is_empty())
            };
            let deadline = progress_time.unwrap_or(now) + STALL_TIMEOUT;
            if deadline <= now {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    fn start_handler(self: &Arc<Self>, frame: Frame) {
        // The lock is held until the insertion, so that the task cannot remove itself before that.
        let mut state = self.state.lock();
        if !state.is_closing {
            let (id, server) = (frame.id, self.clone());
            state.last_accepted_id = id;
            let (tenant_key, reply) = (frame.argument, (self.handle_message)(frame.payload));
            let task = self
                .runtime
                .spawn(async move { server.answer_message(id, tenant_key, reply).await });
            state.handlers.insert(id, task.abort_on_drop());
        }
    }

    async fn answer_message(&self, id: u64, tenant_key: u64, reply: F) {
        let result = AssertUnwindSafe(reply).catch_unwind().await;
        let frame = result.map_or(Frame::new(FrameKind::Failure, id), |payload| Frame {
            kind: FrameKind::Reply,
            id,
            argument: payload.len() as u64,
            payload,
        });
        let account = self.ledger.open_account(tenant_key.into(), MemoryUse::Request);
        let reservation = account.record_bytes(frame.payload.len());
        self.update_state(|state| {
            if state.handlers.remove(&id).is_some() {
                if state.frames.is_empty() {
                    state.progress_time = Some(Instant::now());
                }
                state.frames.push_back((frame, reservation));
            }
        });
    }

    /// Drops every message and reply, because the sender has gone.
    fn cancel_handlers(&self) {
        self.update_state(|state| {
            state.is_closing = true;
            state.handlers.clear();
            state.frames.clear();
        });
    }

    /// Applies `update`, and wakes the response's body.
    fn update_state(&self, update: impl FnOnce(&mut ServerState)) {
        let mut state = self.state.lock();
        update(&mut state);
        let waker = state.body_waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}

impl ServerState {
    fn stop_accepting(&mut self) {
        self.is_closing = true;
        self.progress_time = Some(Instant::now());
        let frame = Frame::new(FrameKind::Closing, self.last_accepted_id);
        self.frames.push_front((frame, Reservation::default()));
    }

    fn cancel_message(&mut self, id: u64) {
        if self.handlers.remove(&id).is_none() {
            self.frames.retain(|(frame, _)| (frame.kind, frame.id) != (FrameKind::Reply, id));
        }
    }

    fn poll_chunk(&mut self, context: &mut Context) -> Poll<Option<Vec<u8>>> {
        let mut chunk = Vec::new();
        while chunk.len() < TARGET_CHUNK_BYTES
            && let Some((mut frame, reservation)) = self.frames.pop_front()
        {
            let rest = frame.payload.split_off(frame.payload.len().min(MAX_PAYLOAD_BYTES));
            frame.append_to(&mut chunk);
            if !rest.is_empty() {
                self.frames.push_back((Frame { payload: rest, ..frame }, reservation));
            }
        }
        if !chunk.is_empty() {
            self.progress_time = Some(Instant::now());
            return Poll::Ready(Some(chunk));
        }
        if self.is_closing && self.handlers.is_empty() {
            return Poll::Ready(None);
        }
        self.body_waker = Some(context.waker().clone());
        Poll::Pending
    }
}
