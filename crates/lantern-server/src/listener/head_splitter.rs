//! Finds where each HTTP/1 request head begins and ends in the bytes of a connection.
//!
//! Hyper does not report how much of its buffer a request has taken. So it never gets bytes beyond the
//! end of a head or of a body in one read, and the head that it parses is always the last one passed to
//! it. A chunked body needs no parser, because it ends with a blank line as a head does.

use lantern_runtime::Timestamp;

#[derive(Clone, Copy, Default, PartialEq)]
enum LinePosition {
    /// Empty lines before a head are not part of it.
    #[default]
    BeforeHead,
    InsideLine,
    AfterLine,
}

#[derive(Default)]
pub(super) struct HeadSplitter {
    position: LinePosition,
    remaining_body_bytes: u64,
    /// The earliest arrival of the first byte of the last head.
    head_time: Option<Timestamp>,
}

impl HeadSplitter {
    /// Returns how many of the next `bytes` Hyper may read at once. They arrived after `earliest_time`.
    pub(super) fn take_bytes(&mut self, bytes: &[u8], earliest_time: Timestamp) -> usize {
        if self.remaining_body_bytes > 0 {
            let byte_count = self.remaining_body_bytes.min(bytes.len() as u64);
            self.remaining_body_bytes -= byte_count;
            return byte_count as usize;
        }
        for (index, byte) in bytes.iter().enumerate() {
            match (self.position, byte) {
                (_, b'\r') | (LinePosition::BeforeHead, b'\n') => {}
                (LinePosition::InsideLine, b'\n') => self.position = LinePosition::AfterLine,
                (LinePosition::AfterLine, b'\n') => {
                    self.position = LinePosition::BeforeHead;
                    return index + 1;
                }
                (LinePosition::BeforeHead, _) => {
                    (self.position, self.head_time) =
                        (LinePosition::InsideLine, Some(earliest_time));
                }
                _ => self.position = LinePosition::InsideLine,
            }
        }
        bytes.len()
    }

    /// Records that Hyper has parsed the last head, and returns its earliest arrival. `body_length` is
    /// `None` for a chunked body.
    pub(super) fn finish_head(&mut self, body_length: Option<u64>) -> Option<Timestamp> {
        self.remaining_body_bytes = body_length.unwrap_or(0);
        self.head_time
    }

    pub(super) fn is_inside_head(&self) -> bool {
        self.position != LinePosition::BeforeHead
    }
}
