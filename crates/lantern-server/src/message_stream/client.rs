//! The side of a message stream that sends the messages.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    ops::Bound,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use axum::{BoxError, body::Body};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lantern_node::TransportError;
use lantern_scheduler::{MemoryAccount, ReservedBuffer};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::frames::{Frame, FrameDecoder, FrameKind, TARGET_CHUNK_BYTES};
use crate::reply::format_error_chain;

/// One stream to one peer. It is never reopened: after [`Self::is_closed`], create another.
#[derive(Default)]
pub(crate) struct StreamClient(Mutex<ClientState>);

#[derive(Default)]
struct ClientState {
    /// The unanswered messages, by id. Those after `last_sent_id` are the queue of the request's body.
    calls: BTreeMap<u64, Call>,
    last_id: u64,
    last_sent_id: u64,
    cancelled_ids: VecDeque<u64>,
    body_waker: Option<Waker>,
    /// Why no further message can be sent.
    close_reason: Option<String>,
    has_response_ended: bool,
}

struct Call {
    /// Empty once it has been sent.
    message: Bytes,
    account: MemoryAccount,
    /// The parts so far of a reply that has several.
    reply: Option<ReservedBuffer>,
    sender: oneshot::Sender<Result<Bytes, TransportError>>,
}

impl StreamClient {
    /// Returns the body of the request that opens the stream.
    pub fn create_request_body(self: &Arc<Self>) -> Body {
        let client = self.clone();
        Body::from_stream(stream::poll_fn(move |context| {
            client.0.lock().poll_chunk(context).map(|chunk| chunk.map(Ok::<_, Infallible>))
        }))
    }

    pub fn is_closed(&self) -> bool {
        self.0.lock().close_reason.is_some()
    }

    /// Sends `message`, of at most [`super::MAX_PAYLOAD_BYTES`], once. A reply of several parts is
    /// reserved in the current memory account.
    pub async fn send_message(&self, message: Bytes) -> Result<Bytes, TransportError> {
        let (sender, receiver) = oneshot::channel();
        let call = Call { message, account: MemoryAccount::get_current(), reply: None, sender };
        let id = self.update_state(|state| {
            if let Some(reason) = &state.close_reason {
                return Err(TransportError::NotSent(reason.clone()));
            }
            state.last_id += 1;
            state.calls.insert(state.last_id, call);
            Ok(state.last_id)
        })?;
        let guard =
            scopeguard::guard(id, |id| drop(self.update_state(|state| state.cancel_call(id))));
        let result =
            receiver.await.expect("a call is removed only with its result or by its guard");
        scopeguard::ScopeGuard::into_inner(guard);
        result
    }

    /// Passes the replies in the `response` to their callers, and closes the stream when that ends.
    pub async fn receive_replies(&self, response: Body) {
        let reason = match self.receive_frames(response).await {
            Ok(()) => "the peer has closed the message stream".to_owned(),
            Err(error) => format_error_chain(&*error),
        };
        self.close_stream(reason);
    }

    /// Fails all unanswered messages with `reason`, and ends the request's body.
    pub fn close_stream(&self, reason: String) {
        self.update_state(|state| {
            state.refuse_calls_after(state.last_sent_id, &reason);
            state.has_response_ended = true;
            for call in std::mem::take(&mut state.calls).into_values() {
                let _ = call.sender.send(Err(TransportError::Unknown(reason.clone())));
            }
        });
    }

    async fn receive_frames(&self, response: Body) -> Result<(), BoxError> {
        let (mut chunks, mut decoder) = (response.into_data_stream(), FrameDecoder::default());
        while let Some(mut chunk) = chunks.next().await.transpose()? {
            while let Some(frame) = decoder.decode_frame(&mut chunk)? {
                self.update_state(|state| state.receive_frame(frame))?;
            }
        }
        Ok(())
    }

    /// Applies `update`, and wakes the request's body if that has something to send or has ended.
    fn update_state<T>(&self, update: impl FnOnce(&mut ClientState) -> T) -> T {
        let mut state = self.0.lock();
        let output = update(&mut state);
        let is_ready = state.last_sent_id < state.last_id
            || !state.cancelled_ids.is_empty()
            || state.has_response_ended;
        let waker = state.body_waker.take_if(|_| is_ready);
        drop(state);
        waker.into_iter().for_each(Waker::wake);
        output
    }
}

impl ClientState {
    fn poll_chunk(&mut self, context: &mut Context) -> Poll<Option<Vec<u8>>> {
        if self.has_response_ended {
            return Poll::Ready(None);
        }
        let mut chunk = Vec::new();
        for id in self.cancelled_ids.drain(..) {
            Frame::new(FrameKind::Cancel, id).append_to(&mut chunk);
        }
        let unsent_ids = (Bound::Excluded(self.last_sent_id), Bound::Unbounded);
        for (&id, call) in self.calls.range_mut(unsent_ids) {
            let argument = call.account.get_tenant().map_or(0, u64::from);
            let payload = std::mem::take(&mut call.message);
            Frame { kind: FrameKind::Message, id, argument, payload }.append_to(&mut chunk);
            self.last_sent_id = id;
            if chunk.len() >= TARGET_CHUNK_BYTES {
                return Poll::Ready(Some(chunk));
            }
        }
        self.last_sent_id = self.last_id;
        if chunk.is_empty() {
            self.body_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Some(chunk))
    }

    /// Forgets the call `id`. Its message is never sent if it is still queued.
    fn cancel_call(&mut self, id: u64) -> Option<Call> {
        let call = self.calls.remove(&id)?;
        self.cancelled_ids.extend((id <= self.last_sent_id).then_some(id));
        Some(call)
    }

    /// Fails the calls after `id`, and all later ones, as not sent.
    fn refuse_calls_after(&mut self, id: u64, reason: &str) {
        self.close_reason.get_or_insert_with(|| reason.to_owned());
        for call in self.calls.split_off(&id.saturating_add(1)).into_values() {
            let _ = call.sender.send(Err(TransportError::NotSent(reason.to_owned())));
        }
    }

    fn receive_frame(&mut self, frame: Frame) -> Result<(), String> {
        match frame.kind {
            FrameKind::Reply => self.receive_reply_part(frame),
            FrameKind::Failure => {
                let error = TransportError::Unknown("the peer's handler panicked".to_owned());
                self.calls.remove(&frame.id).map(|call| call.sender.send(Err(error)));
            }
            FrameKind::Closing => self.refuse_calls_after(frame.id, "the peer is shutting down"),
            FrameKind::Message | FrameKind::Cancel => {
                return Err(format!("the peer replied with a {:?} frame", frame.kind));
            }
        }
        Ok(())
    }

    fn receive_reply_part(&mut self, Frame { id, argument: length, payload, .. }: Frame) {
        let Some(call) = self.calls.get_mut(&id) else { return };
        // A reply of one part is never refused, so a forwarder does not lose the outcome of a commit.
        let reply = if payload.len() as u64 == length {
            payload
        } else {
            let mut buffer = call
                .reply
                .take()
                .unwrap_or_else(|| ReservedBuffer::new(&call.account, Some(length)));
            if let Err(error) = buffer.append_bytes(&payload) {
                let error =
                    TransportError::MemoryRefused { reason: error.message, is_processed: true };
                self.cancel_call(id).map(|call| call.sender.send(Err(error)));
                return;
            }
            if (buffer.get_length() as u64) < length {
                call.reply = Some(buffer);
                return;
            }
            buffer.transfer_to_account()
        };
        self.calls.remove(&id).map(|call| call.sender.send(Ok(reply)));
    }
}
