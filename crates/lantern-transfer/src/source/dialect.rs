//! Detection of the header, the delimiter and the quoting of delimited text.

use std::io::Read;

use anyhow::{Result, bail};

use super::{
    ColumnType, InputFile,
    header::find_header,
    quoting::detect_quoting,
    tokenizer::{Quoting, Row, RowReader},
};
use crate::ImportArguments;

/// The bytes that are searched for the header, which may follow a title and notes.
const HEADER_SEARCH_BYTES: u64 = 256 << 10;

/// Returns the name of a column whose header cell is empty. `number` is counted from 1.
pub(super) fn format_default_name(number: usize) -> String {
    format!("column_{number}")
}

#[derive(Clone)]
pub(super) struct Dialect {
    pub(super) header: Row,
    pub(super) delimiter: u8,
    pub(super) quoting: Quoting,
    has_header_flag: bool,
    /// The line of the last row, if that holds the sums or the count of the others.
    pub(super) summary_line: Option<u64>,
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
        let is_whole_file = (prefix.len() as u64) < HEADER_SEARCH_BYTES;
        let (mut header, delimiter) = find_header(&prefix, is_whole_file, quoting, arguments)?;
        // A skipped column may be absent from the header, if only the records end with a separator.
        let is_skipped = |name| arguments.column_type.contains(&(name, ColumnType::Skip));
        while is_skipped(format_default_name(header.count_cells() + 1)) {
            header.append_empty_cell();
        }
        let has_header_flag = arguments.header_line.is_some();
        let mut dialect = Self { header, delimiter, quoting, has_header_flag, summary_line: None };
        let has_quoted_header = dialect.header.iterate_cells().any(|cell| cell.is_quoted);
        if arguments.quoting.is_none() && matches!(delimiter, b'\t' | b'|') && !has_quoted_header {
            dialect.quoting = detect_quoting(file, &dialect)?;
        }
        if dialect.header.line > 1 {
            eprintln!("{}: the header is on line {}", file.name, dialect.header.line);
        }
        Ok(Some(dialect))
    }

    pub(super) fn with_quoting(&self, quoting: Quoting) -> Self {
        Self { quoting, ..self.clone() }
    }

    /// A surplus cell makes `row` invalid even if it is empty, since an unquoted separator in any
    /// earlier cell gives the same line.
    pub(super) fn is_valid_row(&self, row: &Row) -> bool {
        row.count_cells() == self.header.count_cells() && !row.has_text_after_quote
    }

    /// Calls `visit_row` with each row below the header, except empty ones, repeated headers and
    /// the summary.
    pub(super) fn visit_rows(
        &self,
        input: impl std::io::BufRead,
        mut visit_row: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let mut reader = RowReader::new(input, self.delimiter, self.quoting);
        let mut row = Row::default();
        while reader.read_row(&mut row)? {
            if row.line <= self.header.line || Some(row.line) == self.summary_line {
                continue;
            }
            match (row.repeats_header(&self.header), self.header.count_used_cells()) {
                (true, 2..) if row.list_column_names() == self.header.list_column_names() => {}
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
}
