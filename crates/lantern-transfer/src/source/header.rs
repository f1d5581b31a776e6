//! The search for the header row of delimited text, under each delimiter.

use std::{cmp::Reverse, collections::BTreeSet};

use anyhow::{Context, Result, bail};

use super::{
    column_type::is_missing_value,
    inference::is_plain_text,
    tokenizer::{Quoting, Row, RowReader},
};
use crate::ImportArguments;

const DELIMITERS: [u8; 4] = *b",;\t|";
const COMPARED_RECORD_COUNT: usize = 100;

/// The leading rows of a file under one delimiter.
struct Table {
    delimiter: u8,
    rows: Vec<Row>,
    /// The line of a row whose quoted cell continues after the searched prefix.
    unfinished_line: Option<u64>,
}

/// Returns the earliest header in `prefix` under any delimiter, and that delimiter. Of several on one
/// line, it takes one with quoted names, or else the widest.
pub(super) fn find_header(
    prefix: &[u8],
    is_whole_file: bool,
    quoting: Quoting,
    arguments: &ImportArguments,
) -> Result<(Row, u8)> {
    let tables = DELIMITERS.map(|delimiter| {
        let (mut reader, mut row) = (RowReader::new(prefix, delimiter, quoting), Row::default());
        let mut table = Table { delimiter, rows: Vec::new(), unfinished_line: None };
        loop {
            match (reader.read_row(&mut row), arguments.header_line) {
                (Ok(true), Some(line)) if row.line != line.get() => {}
                (Ok(true), _) => table.rows.push(row.clone()),
                (Err(_), None) if !is_whole_file => {
                    return Table { unfinished_line: Some(row.line), ..table };
                }
                _ => return table,
            }
        }
    });
    let select_header = |find_row: &dyn Fn(&[Row]) -> Option<&Row>| {
        (tables.iter().filter_map(|table| Some((find_row(&table.rows)?, table.delimiter))))
            .min_by_key(|(row, _)| (row.line, !has_quoted_names(row), Reverse(row.count_cells())))
    };
    let header = match select_header(&|rows| find_key_row(rows, arguments.get_id_key())) {
        None if arguments.generate_ids => {
            select_header(&find_full_width_row).or_else(|| select_header(&<[Row]>::first))
        }
        header => header,
    };
    let (header, delimiter) = header.with_context(|| {
        let key_row = select_header(&|rows| {
            rows.iter().find(|row| has_key_names(row, arguments.get_id_key()))
        });
        if let Some((row, _)) = key_row {
            return format!(
                "line {0} has the name of a key column, but it may be a record; pass --header-line \
                 {0} if it is the header, or else --id-key or --generate-ids",
                row.line
            );
        }
        format!(
            "no header row names the column {:?}, or \"source\" and \"target\"; pass the name \
             of the id column with --id-key, --generate-ids if there is none, or the line of the \
             header with --header-line",
            arguments.get_id_key()
        )
    })?;
    let enclosing_row = (tables.iter().flat_map(|table| &table.rows)).find(|row| {
        row.line < header.line && header.line <= row.last_line && !row.has_text_after_quote
    });
    let unfinished_lines = tables.iter().filter_map(|table| table.unfinished_line);
    let enclosing_line = (enclosing_row.map(|row| row.line))
        .or(unfinished_lines.min().filter(|line| *line < header.line));
    if let Some(line) = enclosing_line {
        bail!(
            "line {} is either the header or part of a quoted cell of line {line}; pass the line of \
             the header with --header-line",
            header.line
        );
    }
    let count_fitting_rows = |table: &Table| {
        let rows = table.rows.iter().skip_while(|row| row.line != header.line);
        let has_header = rows.clone().next()?.count_cells() == header.count_cells();
        has_header.then(|| rows.filter(|row| row.fits_columns(header.count_cells())).count())
    };
    let has_key = find_key_row(std::slice::from_ref(header), arguments.get_id_key()).is_some();
    if !has_key && header.count_cells() > 1 && !has_quoted_names(header) {
        let (chosen, others): (Vec<_>, Vec<_>) =
            tables.iter().partition(|table| table.delimiter == delimiter);
        let row_count = count_fitting_rows(chosen[0]);
        if let Some(other) = others.iter().find(|table| count_fitting_rows(table) >= row_count) {
            bail!(
                "line {}: the separator is either {:?} or {:?}; enclose the column names in quotes",
                header.line,
                char::from(delimiter),
                char::from(other.delimiter)
            );
        }
    }
    let earlier_header = tables.iter().find_map(|table| {
        find_earlier_header(
            &table.rows,
            header.line,
            table.delimiter == delimiter,
            arguments.generate_ids,
        )
    });
    if let Some(earlier) = earlier_header {
        bail!(
            "the header is either line {0} or line {1}; pass --header-line {0} or --header-line {1}",
            earlier.line,
            header.line
        );
    }
    Ok((header.clone(), delimiter))
}

/// Returns whether quotes show the separator of `row`.
fn has_quoted_names(row: &Row) -> bool {
    row.count_cells() > 1
        && !row.has_text_after_quote
        && row.iterate_cells().all(|cell| cell.is_quoted)
}

/// Returns whether `row` names the id column or both ends of an edge.
fn has_key_names(row: &Row, id_key: &str) -> bool {
    row.has_cell(id_key) || (row.has_cell("source") && row.has_cell("target"))
}

/// Finds the first row with the names of key columns, unless it may be a record.
fn find_key_row<'a>(rows: &'a [Row], id_key: &str) -> Option<&'a Row> {
    let index = rows.iter().position(|row| has_key_names(row, id_key))?;
    let (row, later_rows) = (&rows[index], &rows[index + 1..]);
    let is_full_width = |earlier: &Row, min_cell_count: usize| {
        earlier.fits_columns(row.count_cells())
            && earlier.count_used_cells() >= row.count_used_cells().max(min_cell_count)
    };
    // In a table without an id column, "id" may be a value, such as the code of Indonesian.
    let is_record = rows[..index].last().is_some_and(|previous| {
        // Notes above a table often have two cells, a name and a value.
        let continues_table = (is_adjacent(previous, row) && is_full_width(previous, 2))
            || rows[..index].iter().filter(|earlier| is_full_width(earlier, 3)).count() > 1;
        let valid_count =
            later_rows.iter().filter(|later| later.fits_columns(row.count_cells())).count();
        continues_table || 2 * valid_count < later_rows.len()
    });
    (!is_record).then_some(row)
}

/// Returns whether `row` follows `previous` without an empty row between them.
fn is_adjacent(previous: &Row, row: &Row) -> bool {
    previous.last_line + 1 == row.line
}

/// Finds the first row that has several cells and is as wide as the median row.
fn find_full_width_row(rows: &[Row]) -> Option<&Row> {
    let mut cell_counts: Vec<usize> = rows.iter().map(Row::count_used_cells).collect();
    cell_counts.sort_unstable();
    let median_count = *cell_counts.get(rows.len() / 2).filter(|count| **count > 1)?;
    rows.iter().find(|row| row.count_used_cells() >= median_count)
}

/// Finds a row above `header_line` that need not be a title: it may be the header of a table in which
/// that line is a record.
fn find_earlier_header(
    rows: &[Row],
    header_line: u64,
    has_header_delimiter: bool,
    generates_ids: bool,
) -> Option<&Row> {
    let index = rows.iter().position(|row| row.line == header_line)?;
    let header = &rows[index];
    if !has_header_delimiter && header.count_cells() == 1 {
        return None;
    }
    let adjacent_count =
        rows[..=index].windows(2).rev().take_while(|pair| is_adjacent(&pair[0], &pair[1])).count();
    let first_adjacent_line = rows[index - adjacent_count].line;
    rows[..index].iter().find(|row| {
        let is_wide = 2 * row.count_used_cells() > header.count_used_cells();
        let fits_columns = row.fits_columns(header.count_cells());
        // A single cell above an empty row is a title, also in a table of two columns.
        let may_have_unnamed_columns = fits_columns
            && (row.line >= first_adjacent_line
                || 2 * row.count_used_cells() >= header.count_used_cells().max(4));
        // With `--generate-ids` any row can be a header, also that of a single column.
        let is_unkeyed_header = generates_ids
            && (is_wide
                || may_have_unnamed_columns
                || (!fits_columns && row.line + 1 == header_line));
        (is_wide && fits_columns)
            || (has_header_delimiter && (is_unkeyed_header || index + 1 == rows.len()))
    })
}

/// Tells a header without a key column from the first record of a file without a header.
#[derive(Default)]
pub(super) struct HeaderEvidence {
    record_count: usize,
    /// The columns in which one of the first records has a value.
    used_indexes: BTreeSet<usize>,
    /// Those in which one has plain text.
    text_indexes: BTreeSet<usize>,
}

impl HeaderEvidence {
    pub(super) fn observe_row(&mut self, row: &Row) {
        self.record_count += 1;
        if self.record_count <= COMPARED_RECORD_COUNT {
            for (index, text) in iterate_values(row) {
                self.used_indexes.insert(index);
                self.text_indexes.extend(is_plain_text(text).then_some(index));
            }
        }
    }

    /// Returns whether `row` has plain text in each column that is declared or whose records have
    /// none, and one of those is declared or has no digit, unlike the postal code `K1A 0B1` above `10001`.
    pub(super) fn is_header(&self, row: &Row, is_declared: impl Fn(usize) -> bool) -> bool {
        let typed_indexes = &self.used_indexes - &self.text_indexes;
        let names: Vec<_> = iterate_values(row)
            .filter(|(index, _)| is_declared(*index) || typed_indexes.contains(index))
            .collect();
        names.iter().all(|(_, name)| is_plain_text(name))
            && names
                .iter()
                .any(|(index, name)| is_declared(*index) || !name.contains(char::is_numeric))
    }
}

/// Returns the index and the text of each cell that is not a missing value.
fn iterate_values(row: &Row) -> impl Iterator<Item = (usize, &str)> {
    (row.iterate_cells().map(|cell| str::from_utf8(cell.bytes).unwrap_or_default().trim()))
        .enumerate()
        .filter(|(_, text)| !is_missing_value(text))
}
