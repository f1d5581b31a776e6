//! The choice of a file's quoting.
//!
//! A tab or a vertical bar is also the separator of writers that never quote, such as `sqlite3`, and
//! of those that escape with backslashes, such as PostgreSQL. A quoting is chosen only if the file
//! rules out each other one that would read it differently. Otherwise the import names `--quoting`.

use anyhow::{Result, bail};
use memchr::{memchr, memchr2, memmem};

use super::{
    InputFile,
    dialect::Dialect,
    tokenizer::{Quoting, Row, decode_escape},
};

/// What the backslashes of a file show, if its rows are read without decoding them.
#[derive(Default)]
pub(super) struct EscapeEvidence {
    has_null_marker: bool,
    first_backslash_line: Option<u64>,
    /// Whether a backslash starts no escape sequence.
    has_literal_backslash: bool,
}

impl EscapeEvidence {
    pub(super) fn observe_row(&mut self, row: &Row) {
        self.has_null_marker |= row.has_null_marker;
        for mut text in row.iterate_cells().map(|cell| cell.bytes) {
            while let Some(index) = memchr(b'\\', text) {
                self.first_backslash_line.get_or_insert(row.line);
                self.has_literal_backslash |=
                    text.get(index + 1).copied().and_then(decode_escape).is_none();
                text = text.get(index + 2..).unwrap_or_default();
            }
        }
    }

    /// Fails if a file that is read with [`Quoting::Double`] may come from a writer of escapes.
    pub(super) fn check_literal_backslashes(&self) -> Result<()> {
        match self.first_backslash_line {
            Some(line) if self.has_null_marker && !self.has_literal_backslash => {
                bail!(describe_ambiguous_backslash(line, "double"))
            }
            _ => Ok(()),
        }
    }
}

fn describe_ambiguous_backslash(line: u64, literal_quoting: &str) -> String {
    format!(
        "line {line}: a backslash is ambiguous; pass --quoting backslash if \\n, \\t and \\\\ are \
         escape sequences, as PostgreSQL writes them, or --quoting {literal_quoting} if they are text"
    )
}

/// What the rows of a file show if they are read with [`Quoting::None`].
#[derive(Default)]
struct PlainTextEvidence {
    invalid_row_count: u64,
    /// The first line with a cell that starts with a quote.
    first_quote_line: Option<u64>,
    /// Whether the only quotes of a cell are its first and its last character.
    has_enclosed_cell: bool,
    /// Whether a cell is `"a \"b\""`, which Spark writes and no quoting reads.
    has_escaped_quote: bool,
}

impl PlainTextEvidence {
    fn observe_row(&mut self, row: &Row, dialect: &Dialect) {
        self.invalid_row_count += u64::from(!dialect.is_valid_row(row));
        for text in row.iterate_cells().filter_map(|cell| cell.bytes.strip_prefix(b"\"")) {
            self.first_quote_line.get_or_insert(row.line);
            self.has_enclosed_cell |=
                memchr(b'"', text).is_some_and(|index| index + 1 == text.len());
            self.has_escaped_quote |= memmem::find(text, b"\\\"").is_some();
        }
    }
}

/// What the rows of a file show if they are read with [`Quoting::Double`].
#[derive(Default)]
pub(super) struct DoubleQuoteEvidence {
    /// The first line with a quote at a position where RFC 4180 allows none.
    first_misplaced_quote_line: Option<u64>,
    /// The first line with a cell that holds both a separator and a line break. That cell may be
    /// several records between two unrelated quotes, so it is no evidence of a quoting writer.
    first_merged_row_line: Option<u64>,
    /// The lines of the rows with such a cell.
    merged_line_count: u64,
    invalid_row_count: u64,
    /// Whether the quoted cells are not exactly those with a comma, unlike in the text of Excel.
    has_quotes_independent_of_commas: bool,
    /// Whether another cell of a valid row needs its quotes.
    has_required_quotes: bool,
    /// Whether a quoted cell is not `""`, by which DuckDB tells an empty string from null.
    has_quoted_text: bool,
}

impl DoubleQuoteEvidence {
    pub(super) fn observe_row(&mut self, row: &Row, dialect: &Dialect) {
        let mut has_merged_cell = false;
        for cell in row.iterate_cells() {
            self.has_quoted_text |= cell.is_quoted && !cell.bytes.is_empty();
            self.has_quotes_independent_of_commas = self.has_quotes_independent_of_commas
                || cell.is_quoted != memchr(b',', cell.bytes).is_some();
            let has_quote = memchr(b'"', cell.bytes).is_some();
            if !cell.is_quoted && has_quote {
                self.first_misplaced_quote_line.get_or_insert(row.line);
            } else if cell.is_quoted && dialect.is_valid_row(row) {
                let has_separator = memchr(dialect.delimiter, cell.bytes).is_some();
                let has_line_break = memchr2(b'\n', b'\r', cell.bytes).is_some();
                if has_separator && has_line_break {
                    has_merged_cell = true;
                } else {
                    self.has_required_quotes |= has_quote || has_separator || has_line_break;
                }
            }
        }
        if has_merged_cell {
            self.first_merged_row_line.get_or_insert(row.line);
            self.merged_line_count += row.last_line - row.line + 1;
        }
        self.invalid_row_count += u64::from(!dialect.is_valid_row(row));
        if row.has_text_after_quote {
            self.first_misplaced_quote_line.get_or_insert(row.line);
        }
    }

    /// Fails if a cell may be several records, in a file that no quoting writer has produced.
    pub(super) fn check_merged_rows(&self) -> Result<()> {
        if let (Some(line), Some(quote_line)) =
            (self.first_merged_row_line, self.first_misplaced_quote_line)
        {
            bail!(
                "line {line}: a quoted cell may be several records, since line {quote_line} has a \
                 quote that is text; pass --quoting double if it is one cell, or --quoting none if \
                 all quotes are text"
            );
        }
        Ok(())
    }
}

/// Returns the quoting of a file whose separator is a tab or a vertical bar.
pub(super) fn detect_quoting(file: &InputFile, dialect: &Dialect) -> Result<Quoting> {
    let (mut plain, mut escapes) = (PlainTextEvidence::default(), EscapeEvidence::default());
    dialect.with_quoting(Quoting::None).visit_rows(file.open_text()?.0, |row| {
        plain.observe_row(row, dialect);
        escapes.observe_row(row);
        Ok(())
    })?;
    let may_have_escapes = !escapes.has_literal_backslash
        && (escapes.has_null_marker || escapes.first_backslash_line.is_some());
    let has_escapes = may_have_escapes && escapes.has_null_marker && dialect.delimiter == b'\t';

    if let Some(line) = plain.first_quote_line {
        let mut quotes = DoubleQuoteEvidence::default();
        let result = dialect.with_quoting(Quoting::Double).visit_rows(file.open_text()?.0, |row| {
            quotes.observe_row(row, dialect);
            Ok(())
        });
        let is_rfc_4180 = match result {
            Err(error) if error.is::<std::io::Error>() => return Err(error),
            result => result.is_ok() && quotes.first_misplaced_quote_line.is_none(),
        };
        // Between two unrelated quotes, most lines would be valid records.
        let split_line_count = plain.invalid_row_count.saturating_sub(quotes.invalid_row_count);
        let needs_quotes = quotes.has_required_quotes
            || !quotes.has_quoted_text
            || (1..=2 * split_line_count).contains(&quotes.merged_line_count)
            || (dialect.header.ends_with_crlf
                && !quotes.has_quotes_independent_of_commas
                && quotes.merged_line_count == 0);
        // A cell that needs its quotes does not prove that the lines of another are not records.
        let has_second_reading = has_escapes || quotes.first_merged_row_line.is_some();
        if is_rfc_4180 && needs_quotes && (!has_second_reading || plain.invalid_row_count > 0) {
            return Ok(Quoting::Double);
        }
        let may_enclose_cells = is_rfc_4180
            || quotes.has_required_quotes
            || plain.has_enclosed_cell
            || plain.invalid_row_count > 0
            || plain.has_escaped_quote;
        if may_enclose_cells {
            bail!(
                "line {line}: a quote is ambiguous; pass --quoting double if quotes enclose cells, \
                 as DuckDB and pandas write them, or --quoting {} if they are text",
                if may_have_escapes { "backslash" } else { "none" }
            );
        }
    }
    match escapes.first_backslash_line {
        _ if has_escapes => Ok(Quoting::Backslash),
        Some(line) if may_have_escapes || escapes.has_null_marker => {
            bail!(describe_ambiguous_backslash(line, "none"))
        }
        _ => Ok(Quoting::None),
    }
}
