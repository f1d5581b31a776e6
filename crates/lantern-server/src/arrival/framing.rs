//! Tells whether a stream of length-prefixed frames has stopped inside a frame. Neither the TLS nor the
//! HTTP/2 library reports that.

use std::ops::Range;

const HTTP2_PREFACE_BYTES: usize = 24;

pub(crate) struct FrameTracker {
    header_bytes: usize,
    /// Where a header has the big-endian length of its payload.
    length_range: Range<usize>,
    /// The bytes of the present header that have been read, and the length in them so far.
    header_offset: usize,
    length: usize,
    remaining_payload_bytes: usize,
}

impl FrameTracker {
    fn new(header_bytes: usize, length_range: Range<usize>, preface_bytes: usize) -> Self {
        let remaining_payload_bytes = preface_bytes;
        Self { header_bytes, length_range, header_offset: 0, length: 0, remaining_payload_bytes }
    }

    pub(crate) fn for_tls() -> Self {
        Self::new(5, 3..5, 0)
    }

    pub(crate) fn for_http2() -> Self {
        Self::new(9, 0..3, HTTP2_PREFACE_BYTES)
    }

    pub(crate) fn record_bytes(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped_count = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= skipped_count;
            let Some((byte, rest)) = bytes[skipped_count..].split_first() else { return };
            bytes = rest;
            if self.length_range.contains(&self.header_offset) {
                self.length = self.length << 8 | usize::from(*byte);
            }
            self.header_offset = (self.header_offset + 1) % self.header_bytes;
            if self.header_offset == 0 {
                self.remaining_payload_bytes = std::mem::take(&mut self.length);
            }
        }
    }

    pub(crate) fn is_inside_frame(&self) -> bool {
        self.header_offset > 0 || self.remaining_payload_bytes > 0
    }
}
