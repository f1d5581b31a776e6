//! Conversion of text to UTF-8.
//!
//! `encoding_rs_io` replaces malformed bytes with U+FFFD, which cannot be told from valid text.

use std::{
    io::{BufRead, Read, Result},
    ops::Range,
};

use encoding_rs::{Decoder, DecoderResult, Encoding};

pub(super) const BUFFER_BYTES: usize = 256 << 10;
/// Stands for a malformed sequence. It is never valid in UTF-8, so the record with it is reported.
const MALFORMED_MARKER: u8 = 0xFF;

pub(super) struct TextDecoder<R> {
    input: R,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
    buffer: Vec<u8>,
    unread_range: Range<usize>,
}

impl<R: BufRead> TextDecoder<R> {
    /// A byte-order mark overrides `encoding`, and is removed.
    pub(super) fn new(input: R, encoding: &'static Encoding) -> Self {
        Self {
            input,
            decoder: Some(encoding.new_decoder()),
            buffer: vec![0; BUFFER_BYTES],
            unread_range: 0..0,
        }
    }
}

impl<R: BufRead> BufRead for TextDecoder<R> {
    fn fill_buf(&mut self) -> Result<&[u8]> {
        while self.unread_range.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let input = self.input.fill_buf()?;
            let is_last = input.is_empty();
            // The last byte is reserved for the marker.
            let output = &mut self.buffer[..BUFFER_BYTES - 1];
            let (result, read_count, written_count) =
                decoder.decode_to_utf8_without_replacement(input, output, is_last);
            self.input.consume(read_count);
            self.unread_range = 0..written_count;
            match result {
                DecoderResult::Malformed(..) => {
                    self.buffer[written_count] = MALFORMED_MARKER;
                    self.unread_range.end += 1;
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                _ => {}
            }
        }
        Ok(&self.buffer[self.unread_range.clone()])
    }

    fn consume(&mut self, byte_count: usize) {
        self.unread_range.start += byte_count;
    }
}

impl<R: BufRead> Read for TextDecoder<R> {
    fn read(&mut self, output: &mut [u8]) -> Result<usize> {
        let byte_count = self.fill_buf()?.read(output)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}
