//! Conversion of text to UTF-8.
//!
//! `encoding_rs_io` replaces malformed bytes with U+FFFD, which cannot be told from valid text.

use std::io::{BufRead, Read, Result};

use encoding_rs::{Decoder, DecoderResult, Encoding};

/// Stands for a malformed sequence. It is never valid in UTF-8, so the record with it is reported.
const MALFORMED_MARKER: u8 = 0xFF;

pub(super) struct TextDecoder<R> {
    input: R,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
}

impl<R: BufRead> TextDecoder<R> {
    /// A byte-order mark overrides `encoding`, and is removed.
    pub(super) fn new(input: R, encoding: &'static Encoding) -> Self {
        Self { input, decoder: Some(encoding.new_decoder()) }
    }
}

impl<R: BufRead> Read for TextDecoder<R> {
    fn read(&mut self, output: &mut [u8]) -> Result<usize> {
        assert!(output.len() > 4, "output must have space for one character and the marker");
        let text_capacity = output.len() - 1;
        while let Some(decoder) = &mut self.decoder {
            let input = self.input.fill_buf()?;
            let is_last = input.is_empty();
            let (result, read_count, mut written_count) = decoder
                .decode_to_utf8_without_replacement(input, &mut output[..text_capacity], is_last);
            self.input.consume(read_count);
            match result {
                DecoderResult::Malformed(..) => {
                    output[written_count] = MALFORMED_MARKER;
                    written_count += 1;
                }
                DecoderResult::InputEmpty if is_last => self.decoder = None,
                _ => {}
            }
            if written_count > 0 {
                return Ok(written_count);
            }
        }
        Ok(0)
    }
}
