//! Detection of the header, the delimiter and the quoting of delimited text.

use std::io::Read;

use anyhow::{Result, bail};
use memchr::{memchr, memchr2};

use super::{
    InputFile,
    column_type::is_missing_value,
    header::find_header,
    tokenizer::{Quoting, Row, RowReader, decode_escape},
};
use crate::ImportArguments;

/// The bytes that are searched for the header, which may follow a title and notes.
const HEADER_SEARCH_BYTES: u64 = 256 << 10;

/// What the quotes at the start of a tab-separated file's cells are.
enum QuoteUsage {
    Literal,
    Enclosing,
    Ambiguous,
}

#[derive(Clone)]
pub(super) struct Dialect {
    pub(super) header: Row,
    pub(super) delimiter: u8,
    quoting: Quoting,
    has_header_flag: bool,
    /// The line of the last row, if that holds the sums of the others.
    pub(super) total_line: Option<u64>,
}

impl Dialect {
    /// Returns `None` for an empty file.
    pub(super) fn detect_in_file(
        file: &InputFile,
        arguments: &ImportArguments,
    ) -> Result<Option<Self>> {
        let mut prefix = Vec::new();
        file.open_text()?.0.take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix)?;
        if prefix.is_empty() {
            return Ok(None);
        }
        let quoting = arguments.quoting.unwrap_or(Quoting::Double);
        let (header, delimiter) = find_header(&prefix, quoting, arguments)?;
        let has_header_flag = arguments.header_line.is_some();
        let mut dialect = Self { header, delimiter, quoting, has_header_flag, total_line: None };
        let has_quoted_header = dialect.header.iterate_cells().any(|cell| cell.is_quoted);
        if arguments.quoting.is_none() && dialect.delimiter == b'\t' && !has_quoted_header {
            dialect.quoting = dialect.detect_tsv_quoting(file, arguments.generate_ids)?;
        }
        if dialect.header.line > 1 {
            eprintln!("{}: the header is on line {}", file.name, dialect.header.line);
        }
        Ok(Some(dialect))
    }

    /// Calls `visit_row` with each row below the header, except empty ones, repeated headers and
    /// the total.
    pub(super) fn visit_rows(
        &self,
        input: impl std::io::BufRead,
        visit_row: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        self.visit_rows_and_headers(input, visit_row, |_| ())
    }

    /// Also calls `visit_header` with each repeated header.
    pub(super) fn visit_rows_and_headers(
        &self,
        input: impl std::io::BufRead,
        mut visit_row: impl FnMut(&Row) -> Result<()>,
        mut visit_header: impl FnMut(&Row),
    ) -> Result<()> {
        let mut reader = RowReader::new(input, self.delimiter, self.quoting);
        let mut row = Row::default();
        while reader.read_row(&mut row)? {
            if row.line <= self.header.line || Some(row.line) == self.total_line {
                continue;
            }
            match (row.repeats_header(&self.header), self.header.count_used_cells()) {
                (true, 2..) if row.list_column_names() == self.header.list_column_names() => {
                    visit_header(&row)
                }
                (true, _) if !self.has_header_flag => bail!(
                    "line {} is either a record or a repeated header; pass --header-line {} if it \
                     is a record, or else split the file there",
                    row.line,
                    self.header.line
                ),
                _ => visit_row(&row)?,
            }
        }
        Ok(())
    }

    /// Tab-separated files come in all three quotings, so the whole file is the evidence. If it
    /// conflicts, a prefix of the file may have had another quoting, and so other generated ids.
    fn detect_tsv_quoting(&self, file: &InputFile, generates_ids: bool) -> Result<Quoting> {
        let column_count = self.header.count_cells();
        let (mut invalid_row_count, mut first_escape_line) = (0, None);
        let (mut first_quote_line, mut has_null_marker) = (None, false);
        let (mut has_invalid_escape, mut has_doubled_quote) = (false, false);
        let unquoted = Self { quoting: Quoting::None, ..self.clone() };
        unquoted.visit_rows(file.open_text()?.0, |row| {
            invalid_row_count += u64::from(!row.fits_columns(column_count));
            has_null_marker |= row.has_null_marker;
            for mut text in row.iterate_cells().map(|cell| cell.bytes) {
                if text.starts_with(b"\"") {
                    first_quote_line.get_or_insert(row.line);
                }
                if let [b'"', content @ .., b'"'] = text {
                    has_doubled_quote |= content.windows(2).any(|pair| pair == b"\"\"");
                }
                while let Some(index) = memchr(b'\\', text) {
                    first_escape_line.get_or_insert(row.line);
                    has_invalid_escape |=
                        text.get(index + 1).copied().and_then(decode_escape).is_none();
                    text = text.get(index + 2..).unwrap_or_default();
                }
            }
            Ok(())
        })?;
        let may_have_escapes = (has_null_marker || first_escape_line.is_some())
            && !has_invalid_escape
            && invalid_row_count == 0;
        if let Some(line) =
            first_escape_line.filter(|_| generates_ids && has_null_marker && !may_have_escapes)
        {
            bail!(
                "line {line}: a backslash is ambiguous, and generated ids depend on it; pass --quoting \
                 backslash if it starts an escape sequence, or else --quoting none or --quoting double"
            );
        }
        if let Some(line) = first_quote_line {
            match self.classify_quotes(file, invalid_row_count)? {
                QuoteUsage::Literal if !generates_ids || (may_have_escapes && has_null_marker) => {}
                QuoteUsage::Enclosing if !may_have_escapes => return Ok(Quoting::Double),
                // A writer that doubles quotes does not escape with backslashes.
                QuoteUsage::Enclosing if has_doubled_quote && !has_null_marker => {
                    return Ok(Quoting::Double);
                }
                _ => bail!(
                    "line {line}: a quote is ambiguous; pass --quoting double if quotes enclose \
                     cells, as DuckDB and pandas write them, or --quoting {} if they are text",
                    if may_have_escapes { "backslash" } else { "none" }
                ),
            }
        }
        if may_have_escapes && has_null_marker {
            return Ok(Quoting::Backslash);
        }
        if let Some(line) = first_escape_line.filter(|_| !has_invalid_escape) {
            bail!(
                "line {line}: a backslash is ambiguous; pass --quoting backslash if \\n, \\t and \
                 \\\\ are escape sequences, as PostgreSQL writes them, or --quoting none if they \
                 are text"
            );
        }
        Ok(Quoting::None)
    }

    /// Compares double quoting with no quoting, under which `unquoted_invalid_count` rows are invalid.
    fn classify_quotes(&self, file: &InputFile, unquoted_invalid_count: u64) -> Result<QuoteUsage> {
        let (mut invalid_row_count, mut has_literal_quote, mut has_line_break) = (0, false, false);
        // For each column: whether it has plain text without quotes, and with quotes.
        let mut text_styles = vec![[false; 2]; self.header.count_cells()];
        let result = self.visit_rows(file.open_text()?.0, |row| {
            let is_valid = row.fits_columns(self.header.count_cells()) && !row.has_text_after_quote;
            invalid_row_count += u64::from(!is_valid);
            for (styles, cell) in text_styles.iter_mut().zip(row.iterate_cells()) {
                // A quoting writer leaves no quote in an unquoted cell.
                has_literal_quote |= !cell.is_quoted && memchr(b'"', cell.bytes).is_some();
                has_line_break |= memchr2(b'\n', b'\r', cell.bytes).is_some();
                let has_style = &mut styles[usize::from(cell.is_quoted)];
                *has_style = *has_style || is_plain_text(cell.bytes);
            }
            Ok(())
        });
        // Most writers quote either all text of a column, or only the cells that need it. A quoted
        // cell whose lines are valid rows by themselves may be a pair of unrelated quotes.
        let is_irregular = has_line_break || text_styles.contains(&[true; 2]);
        Ok(match result {
            // The next pass reports the unclosed quote.
            Err(_) if unquoted_invalid_count > 0 => QuoteUsage::Enclosing,
            Ok(()) if invalid_row_count < unquoted_invalid_count => QuoteUsage::Enclosing,
            Ok(()) if invalid_row_count == unquoted_invalid_count && !has_literal_quote => {
                if is_irregular {
                    QuoteUsage::Ambiguous
                } else {
                    QuoteUsage::Enclosing
                }
            }
            _ => QuoteUsage::Literal,
        })
    }
}

/// Returns whether `bytes` is a value with letters that no writer needs to quote.
fn is_plain_text(bytes: &[u8]) -> bool {
    bytes.iter().any(u8::is_ascii_alphabetic)
        && !bytes.iter().any(|byte| b"\",;\t\r\n".contains(byte))
        && !str::from_utf8(bytes).is_ok_and(is_missing_value)
}
