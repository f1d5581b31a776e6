//! Carries many small peer messages and their replies in one long-lived HTTP/2 request.
//!
//! An HTTP/2 request for each forwarded commit costs both nodes its headers, its stream state and its
//! tasks. Here the request's body is a sequence of frames with messages, and the response's body a
//! sequence of frames with replies. Each side writes all frames that are queued when its connection is
//! next polled. So commits that arrive together share one write, as do the replies that one segment
//! confirms, and no message waits for another to arrive or to be answered. Each message keeps its own
//! task, deadline and outcome. A large reply is sent in parts, in turn with the other replies.
//!
//! A message has the same three outcomes as a request of its own:
//!
//! - It is answered.
//! - It was not sent: it never left the sender's queue, or it follows the id in a `Closing` frame.
//! - It is unknown: the stream ended, or the message's handler panicked, before the reply.
//!
//! A node that shuts down sends `Closing`, answers the messages that it has accepted, and ends the
//! response. A sender that stops waiting sends `Cancel`, which drops the message's handler. If a sender
//! reads no reply for 30 s, the node drops all its messages and replies, and ends the response.
//! `journal/peer-message-streams.md` has the measurements.

mod client;
mod frames;
mod server;

pub(crate) use self::{client::StreamClient, frames::MAX_PAYLOAD_BYTES, server::serve_stream};

#[cfg(test)]
mod tests;
