//! Detection of the header, the delimiter and the quoting of delimited text.

use std::{cmp::Reverse, io::Read};

use anyhow::{Context, Result, bail};
use memchr::{memchr, memchr2};

use super::{
    InputFile,
    column_type::is_missing_value,
    tokenizer::{Quoting, Row, RowReader, decode_escape},
};
use crate::ImportArguments;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The bytes that are searched for the header, which may follow a title and notes.
const HEADER_SEARCH_BYTES: u64 = 256 << 10;

#[derive(Clone)]
pub(super) struct Dialect {
    pub(super) header: Row,
    pub(super) delimiter: u8,
    quoting: Quoting,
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
        let mut dialect = find_header(&prefix, arguments).with_context(|| {
            format!(
                "no header row names the column {:?}, or \"source\" and \"target\"; pass the name \
                 of the id column with --id-key, or --generate-ids if there is none",
                arguments.id_key
            )
        })?;
        let has_quoted_header = dialect.header.iterate_cells().any(|cell| cell.is_quoted);
        if arguments.quoting.is_none() && dialect.delimiter == b'\t' && !has_quoted_header {
            dialect.quoting = dialect.detect_tsv_quoting(file)?;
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
        mut visit_row: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let mut reader = RowReader::new(input, self.delimiter, self.quoting);
        let mut row = Row::default();
        while reader.read_row(&mut row)? {
            if row.line > self.header.line
                && row.bytes != self.header.bytes
                && Some(row.line) != self.total_line
            {
                visit_row(&row)?;
            }
        }
        Ok(())
    }

    /// Tab-separated files come in all three quotings, so the whole file is the evidence.
    fn detect_tsv_quoting(&self, file: &InputFile) -> Result<Quoting> {
        let column_count = self.header.count_cells();
        let (mut invalid_row_count, mut first_escape_line) = (0, None);
        let (mut has_leading_quote, mut has_null_marker) = (false, false);
        let mut has_invalid_escape = false;
        let unquoted = Self { quoting: Quoting::None, ..self.clone() };
        unquoted.visit_rows(file.open_text()?.0, |row| {
            invalid_row_count += u64::from(!row.fits_columns(column_count));
            has_null_marker |= row.has_null_marker;
            for mut text in row.iterate_cells().map(|cell| cell.bytes) {
                has_leading_quote |= text.starts_with(b"\"");
                while let Some(index) = memchr(b'\\', text) {
                    first_escape_line.get_or_insert(row.line);
                    has_invalid_escape |=
                        text.get(index + 1).copied().and_then(decode_escape).is_none();
                    text = text.get(index + 2..).unwrap_or_default();
                }
            }
            Ok(())
        })?;
        if has_null_marker && !has_invalid_escape && invalid_row_count == 0 {
            return Ok(Quoting::Backslash);
        }
        if has_leading_quote && self.fits_double_quoting(file, invalid_row_count)? {
            return Ok(Quoting::Double);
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
    fn fits_double_quoting(&self, file: &InputFile, unquoted_invalid_count: u64) -> Result<bool> {
        let (mut invalid_row_count, mut has_literal_quote) = (0, false);
        // For each column: whether it has plain text without quotes, and with quotes.
        let mut text_styles = vec![[false; 2]; self.header.count_cells()];
        let result = self.visit_rows(file.open_text()?.0, |row| {
            let is_valid = row.fits_columns(self.header.count_cells()) && !row.has_text_after_quote;
            invalid_row_count += u64::from(!is_valid);
            // A quoting writer leaves no quote in an unquoted cell. A quoted cell whose lines are
            // valid rows by themselves is a pair of unrelated quotes.
            has_literal_quote |= row.iterate_cells().any(|cell| match cell.is_quoted {
                true => memchr2(b'\n', b'\r', cell.bytes).is_some(),
                false => memchr(b'"', cell.bytes).is_some(),
            });
            for (styles, cell) in text_styles.iter_mut().zip(row.iterate_cells()) {
                let has_style = &mut styles[usize::from(cell.is_quoted)];
                *has_style = *has_style || is_plain_text(cell.bytes);
            }
            Ok(())
        });
        // A writer quotes either all text of a column, or only the cells that need it.
        has_literal_quote |= text_styles.contains(&[true; 2]);
        Ok(match result {
            Ok(()) => invalid_row_count + u64::from(has_literal_quote) <= unquoted_invalid_count,
            // The next pass reports the unclosed quote.
            Err(_) => unquoted_invalid_count > 0,
        })
    }
}

/// Returns whether `bytes` is a value with letters that no writer needs to quote.
fn is_plain_text(bytes: &[u8]) -> bool {
    bytes.iter().any(u8::is_ascii_alphabetic)
        && !bytes.iter().any(|byte| b"\",;\t\r\n".contains(byte))
        && !str::from_utf8(bytes).is_ok_and(is_missing_value)
}

/// Takes the earliest header under any delimiter, and of several on one line, the widest.
fn find_header(prefix: &[u8], arguments: &ImportArguments) -> Option<Dialect> {
    let quoting = arguments.quoting.unwrap_or(Quoting::Double);
    let tables = DELIMITERS.map(|delimiter| {
        let (mut reader, mut row) = (RowReader::new(prefix, delimiter, quoting), Row::default());
        let rows = std::iter::from_fn(|| reader.read_row(&mut row).ok()?.then(|| row.clone()));
        (delimiter, rows.collect::<Vec<Row>>())
    });
    let select_dialect = |find_row: &dyn Fn(&[Row]) -> Option<&Row>| {
        let dialects = tables.iter().filter_map(|(delimiter, rows)| {
            Some(Dialect {
                header: find_row(rows)?.clone(),
                delimiter: *delimiter,
                quoting,
                total_line: None,
            })
        });
        dialects.min_by_key(|dialect| (dialect.header.line, Reverse(dialect.header.count_cells())))
    };
    match select_dialect(&|rows| find_key_row(rows, &arguments.id_key)) {
        None if arguments.generate_ids => {
            select_dialect(&find_full_width_row).or_else(|| select_dialect(&<[Row]>::first))
        }
        dialect => dialect,
    }
}

/// Finds the first row that names the id column or both ends of an edge.
fn find_key_row<'a>(rows: &'a [Row], id_key: &str) -> Option<&'a Row> {
    let index = (rows.iter()).position(|row| {
        row.has_cell(id_key) || (row.has_cell("source") && row.has_cell("target"))
    })?;
    let row = &rows[index];
    // In a table without an id column, "id" may be a value, such as the code of Indonesian.
    let continues_table = rows[..index].last().is_some_and(|previous| {
        row.count_cells() > 1
            && previous.count_used_cells() == row.count_cells()
            && (previous.line + 1 == row.line || previous.bytes.contains(&b'\n'))
    });
    (!continues_table).then_some(row)
}

/// Finds the first row that has several cells and is as wide as the median row.
fn find_full_width_row(rows: &[Row]) -> Option<&Row> {
    let mut cell_counts: Vec<usize> = rows.iter().map(Row::count_used_cells).collect();
    cell_counts.sort_unstable();
    let median_count = *cell_counts.get(rows.len() / 2).filter(|count| **count > 1)?;
    rows.iter().find(|row| row.count_used_cells() >= median_count)
}
