//! Splits delimited text into rows and cells.
//!
//! The `csv` crate reports neither whether a cell was quoted, which decides its type, nor a
//! misplaced quote, which merges rows.

use std::io::BufRead;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use lantern_api::limits::MAX_REQUEST_BYTES;
use memchr::{memchr, memchr2};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// How a cell holds a delimiter or a line break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Quoting {
    /// A cell may be enclosed in quotes, inside which a quote is doubled (RFC 4180)
    Double,
    /// Quotes and backslashes are text
    None,
    /// \t, \n and \\ are escape sequences, as in the text format of PostgreSQL's COPY
    Backslash,
}

#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) is_quoted: bool,
}

#[derive(Clone, Default)]
pub(super) struct Row {
    /// The line on which the row starts, counted from 1.
    pub(super) line: u64,
    /// The line on which the row ends.
    pub(super) last_line: u64,
    /// The contents of all cells, concatenated.
    pub(super) bytes: Vec<u8>,
    /// The end of each cell in `bytes`, and whether the cell was quoted.
    cell_ends: Vec<(usize, bool)>,
    pub(super) has_text_after_quote: bool,
    /// Whether a cell was `\N`, which is read as an empty cell.
    pub(super) has_null_marker: bool,
    pub(super) ends_with_crlf: bool,
}

impl Row {
    pub(super) fn iterate_cells(&self) -> impl ExactSizeIterator<Item = Cell<'_>> {
        let mut start = 0;
        self.cell_ends.iter().map(move |&(end, is_quoted)| Cell {
            bytes: &self.bytes[std::mem::replace(&mut start, end)..end],
            is_quoted,
        })
    }

    pub(super) fn append_empty_cell(&mut self) {
        self.cell_ends.push((self.bytes.len(), false));
    }

    pub(super) fn count_cells(&self) -> usize {
        self.cell_ends.len()
    }

    /// Returns the cell count without trailing empty cells.
    pub(super) fn count_used_cells(&self) -> usize {
        let count = self.cell_ends.partition_point(|(end, _)| *end < self.bytes.len());
        count + usize::from(!self.bytes.is_empty())
    }

    pub(super) fn has_cell(&self, name: &str) -> bool {
        self.iterate_cells().any(|cell| cell.bytes.eq_ignore_ascii_case(name.as_bytes()))
    }

    /// Omits trailing empty cells, and the byte-order mark of a concatenated file.
    pub(super) fn list_column_names(&self) -> Vec<&[u8]> {
        let cells = self.iterate_cells().take(self.count_used_cells());
        let names = cells.map(|cell| match cell.bytes.strip_prefix(BYTE_ORDER_MARK) {
            Some([b'"', name @ .., b'"'] | name) => name,
            None => cell.bytes,
        });
        names.collect()
    }

    /// Returns whether this row has the column names of `header`, in any order.
    pub(super) fn repeats_header(&self, header: &Self) -> bool {
        if self.bytes.len() != header.bytes.len() && !self.bytes.starts_with(BYTE_ORDER_MARK) {
            return false;
        }
        let mut names = [self, header].map(Self::list_column_names);
        names.iter_mut().for_each(|names| names.sort_unstable());
        names[0] == names[1]
    }

    pub(super) fn fits_columns(&self, column_count: usize) -> bool {
        (self.count_used_cells()..=self.count_cells()).contains(&column_count)
    }
}

pub(super) struct RowReader<R> {
    input: R,
    delimiter: u8,
    quoting: Quoting,
    line: Vec<u8>,
    line_number: u64,
}

impl<R: BufRead> RowReader<R> {
    pub(super) fn new(input: R, delimiter: u8, quoting: Quoting) -> Self {
        Self { input, delimiter, quoting, line: Vec::new(), line_number: 0 }
    }

    /// Reads the next row that has a non-empty cell. Returns false at the end of the input.
    pub(super) fn read_row(&mut self, row: &mut Row) -> Result<bool> {
        row.bytes.clear();
        while row.bytes.is_empty() && self.read_line()? {
            row.cell_ends.clear();
            row.line = self.line_number;
            (row.has_text_after_quote, row.has_null_marker) = (false, false);
            let mut offset = 0;
            while offset <= self.line.len() {
                offset = self.read_cell(offset, row)? + 1;
            }
            row.last_line = self.line_number;
            row.ends_with_crlf = self.line.ends_with(b"\r\n");
        }
        Ok(!row.bytes.is_empty())
    }

    /// Appends the cell at `offset` to `row`, and returns the offset of its end.
    fn read_cell(&mut self, mut offset: usize, row: &mut Row) -> Result<usize> {
        offset += self.line[offset..].iter().take_while(|&&byte| byte == b' ').count();
        let is_quoted = self.quoting == Quoting::Double && self.line.get(offset) == Some(&b'"');
        if is_quoted {
            offset = self.read_quoted_text(offset + 1, row)?;
        }
        let remainder = &self.line[offset..];
        let length = memchr(self.delimiter, remainder).unwrap_or(remainder.len());
        let mut text = remainder[..length].trim_ascii();
        row.has_text_after_quote |= is_quoted && !text.is_empty();
        if text == br"\N" {
            (text, row.has_null_marker) = (b"", true);
        }
        while self.quoting == Quoting::Backslash
            && let Some(index) = memchr(b'\\', text).filter(|index| index + 1 < text.len())
        {
            row.bytes.extend_from_slice(&text[..index]);
            row.bytes.push(decode_escape(text[index + 1]).unwrap_or(text[index + 1]));
            text = &text[index + 2..];
        }
        row.bytes.extend_from_slice(text);
        row.cell_ends.push((row.bytes.len(), is_quoted));
        Ok(offset + length)
    }

    /// Appends the text from `offset` to the closing quote, and returns the offset after that quote.
    fn read_quoted_text(&mut self, mut offset: usize, row: &mut Row) -> Result<usize> {
        loop {
            let remainder = &self.line[offset..];
            let Some(length) = memchr(b'"', remainder) else {
                row.bytes.extend_from_slice(remainder);
                ensure!(
                    row.bytes.len() <= MAX_REQUEST_BYTES && self.read_line()?,
                    "line {}: a quoted cell has no closing quote; if quotes are text in this file, \
                     pass --quoting none",
                    row.line
                );
                offset = 0;
                continue;
            };
            row.bytes.extend_from_slice(&remainder[..length]);
            offset += length + 1;
            if self.line.get(offset) != Some(&b'"') {
                return Ok(offset);
            }
            row.bytes.push(b'"');
            offset += 1;
        }
    }

    /// Reads up to and including the next LF, CRLF or CR.
    fn read_line(&mut self) -> Result<bool> {
        self.line.clear();
        self.line_number += 1;
        loop {
            let buffer = self.input.fill_buf()?;
            let length = match self.line.last() {
                Some(b'\n') => 0,
                Some(b'\r') => usize::from(buffer.starts_with(b"\n")),
                _ => memchr2(b'\n', b'\r', buffer).map_or(buffer.len(), |index| index + 1),
            };
            if length == 0 {
                return Ok(!self.line.is_empty());
            }
            self.line.extend_from_slice(&buffer[..length]);
            self.input.consume(length);
            ensure!(
                self.line.len() <= MAX_REQUEST_BYTES,
                "line {}: the line has more than {MAX_REQUEST_BYTES} bytes",
                self.line_number
            );
        }
    }
}

/// Decodes the byte after a backslash, if PostgreSQL, MySQL or ClickHouse writes that escape sequence.
pub(super) fn decode_escape(byte: u8) -> Option<u8> {
    memchr(byte, br"\nrtbfv0'").map(|index| b"\\\n\r\t\x08\x0c\x0b\0'"[index])
}
