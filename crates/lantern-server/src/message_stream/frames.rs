//! The frames of a message stream.
//!
//! ```text
//! frame = kind:u8 id:u64le argument:u64le length:u32le payload
//! ```

use bytes::{Buf, BufMut, Bytes};

const HEADER_BYTES: usize = 21;

/// The largest message, and the largest part of a reply. A payload is not in the memory ledger.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 64 << 10;

/// A chunk of a body takes no further frame once it has this size.
pub(super) const TARGET_CHUNK_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum FrameKind {
    /// The payload is the message, and the argument the key of its tenant, or 0. Ids increase from 1.
    Message,
    /// The sender no longer waits for the reply to the id.
    Cancel,
    /// The payload is the next part of a reply, and the argument the length of the whole reply.
    Reply,
    /// The handler of the id has panicked.
    Failure,
    /// No message after the id will be processed.
    Closing,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Frame {
    pub kind: FrameKind,
    pub id: u64,
    pub argument: u64,
    pub payload: Bytes,
}

#[derive(Debug, thiserror::Error)]
#[error("the peer sent a frame of kind {kind} with {length} bytes")]
pub(super) struct InvalidFrame {
    kind: u8,
    length: usize,
}

impl Frame {
    /// Creates a frame without an argument or a payload.
    pub fn new(kind: FrameKind, id: u64) -> Self {
        Self { kind, id, argument: 0, payload: Bytes::new() }
    }

    pub fn append_to(&self, chunk: &mut Vec<u8>) {
        chunk.reserve(HEADER_BYTES + self.payload.len());
        chunk.put_u8(self.kind as u8);
        chunk.put_u64_le(self.id);
        chunk.put_u64_le(self.argument);
        chunk.put_u32_le(self.payload.len() as u32);
        chunk.extend_from_slice(&self.payload);
    }
}

/// Returns the frame at the start of `bytes` without its payload, and the length of that.
fn decode_header(mut bytes: &[u8]) -> Result<Option<(Frame, usize)>, InvalidFrame> {
    use FrameKind::*;
    if bytes.len() < HEADER_BYTES {
        return Ok(None);
    }
    let (kind, id, argument) = (bytes.get_u8(), bytes.get_u64_le(), bytes.get_u64_le());
    let length = bytes.get_u32_le() as usize;
    match [Message, Cancel, Reply, Failure, Closing].get(usize::from(kind)) {
        Some(&kind) if length <= MAX_PAYLOAD_BYTES => {
            Ok(Some((Frame { argument, ..Frame::new(kind, id) }, length)))
        }
        _ => Err(InvalidFrame { kind, length }),
    }
}

/// Decodes the frames of a body. It copies only a frame that crosses the end of a chunk.
#[derive(Default)]
pub(super) struct FrameDecoder {
    incomplete_frame: Vec<u8>,
}

impl FrameDecoder {
    /// Consumes the next frame from `chunk`. After `None`, `chunk` is empty.
    pub fn decode_frame(&mut self, chunk: &mut Bytes) -> Result<Option<Frame>, InvalidFrame> {
        if self.incomplete_frame.is_empty()
            && let Some((frame, length)) = decode_header(chunk)?
            && chunk.len() >= HEADER_BYTES + length
        {
            chunk.advance(HEADER_BYTES);
            return Ok(Some(Frame { payload: chunk.split_to(length), ..frame }));
        }
        self.fill_frame(chunk, HEADER_BYTES);
        let Some((frame, length)) = decode_header(&self.incomplete_frame)? else { return Ok(None) };
        self.fill_frame(chunk, HEADER_BYTES + length);
        Ok((self.incomplete_frame.len() == HEADER_BYTES + length).then(|| {
            let bytes = Bytes::from(std::mem::take(&mut self.incomplete_frame));
            Frame { payload: bytes.slice(HEADER_BYTES..), ..frame }
        }))
    }

    /// Moves bytes from `chunk` until `incomplete_frame` has `length` or `chunk` is empty.
    fn fill_frame(&mut self, chunk: &mut Bytes, length: usize) {
        let missing_bytes = length.saturating_sub(self.incomplete_frame.len());
        let byte_count = missing_bytes.min(chunk.len());
        if byte_count > 0 {
            self.incomplete_frame.reserve_exact(missing_bytes);
            self.incomplete_frame.extend_from_slice(&chunk[..byte_count]);
            chunk.advance(byte_count);
        }
    }
}
