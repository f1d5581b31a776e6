//! Delimited text. A first pass over all files gives each column one type.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use lantern_api::Fields;
use serde_json::Value;

use super::{
    ChunkBuilder, ChunkSink, ColumnType, ColumnTypes, InputFile, Location, Record, decode_utf8,
    dialect::{Dialect, format_default_name},
    edge_cells::EdgeCells,
    header::HeaderEvidence,
    inference::TableInference,
    key_cells::KeyColumn,
    quoting::{DoubleQuoteEvidence, EscapeEvidence},
    tokenizer::{Cell, Quoting, Row},
};
use crate::{ImportArguments, batch::EDGE_KEYS};

/// The dialect and the column names of one file.
pub(super) struct CsvTable {
    dialect: Dialect,
    pub(super) column_names: Vec<String>,
    edge_cells: EdgeCells,
    /// With `--generate-ids`, the column names, which no declaration or flag affects.
    id_names: Vec<String>,
    /// Whether this file shows that its header is no record.
    pub(super) has_certain_header: bool,
}

impl CsvTable {
    /// Passes all cells of `file` to `inference`. Returns `None` for an empty file.
    pub(super) fn scan_file(
        file: &InputFile,
        arguments: &ImportArguments,
        inference: &mut TableInference,
    ) -> Result<Option<Self>> {
        let Some(mut dialect) = Dialect::detect_in_file(file, arguments)? else { return Ok(None) };
        let has_column = |name| dialect.header.has_cell(name);
        let id_key = arguments.get_id_key();
        // Generated ids depend on the key names, so no `--column-type` may change those.
        let skips_id =
            arguments.find_type_flag(id_key) == Some(ColumnType::Skip) && !arguments.generate_ids;
        let key_names = match has_column(id_key) && !skips_id {
            true => &[id_key][..],
            false if has_column("source") && has_column("target") => &EDGE_KEYS,
            false => &[],
        };
        let (mut column_names, mut column_indexes) = (Vec::new(), Vec::new());
        let mut id_names = Vec::new();
        for (number, cell) in (1..).zip(dialect.header.iterate_cells()) {
            let name = match decode_utf8(cell.bytes).context("the header row")? {
                "" => &format_default_name(number),
                name => name,
            };
            let key_name = key_names.iter().find(|key_name| key_name.eq_ignore_ascii_case(name));
            id_names
                .extend(arguments.generate_ids.then(|| (*key_name.unwrap_or(&name)).to_owned()));
            let (name, index) = inference.add_column(name, key_names, dialect.delimiter);
            column_names.push(name);
            column_indexes.push(index);
        }
        let mut distinct_names = BTreeSet::new();
        if let Some(name) = column_names.iter().find(|name| !distinct_names.insert(*name)) {
            bail!("the header row has the column {name:?} twice");
        }

        let edge_cells = EdgeCells::new(&column_names, file, arguments);
        let create_key_column =
            |index: usize| KeyColumn::new(&column_names[index], index, &dialect);
        let mut id_column = (column_names.iter().position(|name| name == id_key))
            .filter(|_| arguments.find_type_flag(id_key).is_none())
            .map(|index| create_key_column(index).mark_as_id());
        let mut edge_columns =
            Vec::from_iter(edge_cells.list_key_columns().iter().copied().map(create_key_column));
        let (mut quotes, mut escapes) = (DoubleQuoteEvidence::default(), EscapeEvidence::default());
        let mut header_evidence = HeaderEvidence::default();
        let mut observe_row = |row: &Row| {
            quotes.observe_row(row, &dialect);
            escapes.observe_row(row);
            if dialect.is_valid_row(row) {
                header_evidence.observe_row(row);
                let edge_indexes = edge_cells.list_key_cells(row);
                let edge_columns = edge_columns.iter_mut().filter(|_| !edge_indexes.is_empty());
                id_column.iter_mut().chain(edge_columns).for_each(|column| column.observe_row(row));
                for (index, cell) in row.iterate_cells().enumerate() {
                    if !edge_indexes.contains(&index) {
                        inference.observe_cell(column_indexes[index], cell, &file.name, row.line);
                    }
                }
            }
        };
        // A row that may be a summary is observed once it has turned out to be a record.
        let (mut labelled_row, mut row_count) = (None, 0);
        dialect.visit_rows(file.open_text()?.0, |row| {
            ensure!(
                row_count > 0 || !is_horizontal_rule(row),
                "line {}: the header is underlined, as in a table that is formatted for display; \
                 write the file as CSV, as psql --csv does, or quote that cell if it is a value",
                row.line
            );
            row_count += 1;
            labelled_row.take().inspect(&mut observe_row);
            match has_total_label(row) || parse_footer(row).is_some() {
                true => labelled_row = Some(row.clone()),
                false => observe_row(row),
            }
            Ok(())
        })?;
        let mut summary_line = None;
        if let Some(row) = labelled_row {
            let location = format!("{}: line {}", file.name, row.line);
            let is_summary = match parse_footer(&row) {
                // psql counts the empty lines of nulls too, and translates the noun.
                Some((count, noun)) => count == row_count - 1 || noun.starts_with("row"),
                None => holds_column_sums(&row, &dialect, file)?,
            };
            if is_summary {
                eprintln!("{location}: skipped the last row, which is the total of the others");
                summary_line = Some(row.line);
            } else {
                eprintln!(
                    "warning: {location}: the last row is not the total of the others, so it is a record"
                );
                observe_row(&row);
            }
        }
        dialect.summary_line = summary_line;
        if arguments.quoting.is_none() && dialect.quoting == Quoting::Double {
            quotes.check_merged_rows()?;
            escapes.check_literal_backslashes()?;
        }
        id_column.iter().chain(&edge_columns).try_for_each(KeyColumn::check_cells)?;
        let is_declared = |index: usize| inference.has_known_type(column_indexes[index]);
        let has_certain_header = has_column(id_key)
            || !key_names.is_empty()
            || arguments.header_line.is_some()
            || header_evidence.is_header(&dialect.header, is_declared);
        Ok(Some(Self { dialect, column_names, edge_cells, id_names, has_certain_header }))
    }

    pub(super) fn get_header_line(&self) -> u64 {
        self.dialect.header.line
    }

    fn create_parser(
        &self,
        column_types: &ColumnTypes,
    ) -> impl Fn(Row) -> Result<Record> + Clone + Send + use<> {
        let columns: Arc<[(String, ColumnType)]> =
            self.column_names.iter().map(|name| (name.clone(), column_types[name])).collect();
        let id_names: Arc<[String]> = self.id_names.as_slice().into();
        let edge_cells = Arc::new(self.edge_cells.clone());
        let mut edge_columns = columns.to_vec();
        for index in edge_cells.list_key_columns() {
            edge_columns[*index].1 = ColumnType::String;
        }
        let edge_columns = Arc::<[_]>::from(edge_columns);
        move |row| {
            let is_edge = !edge_cells.list_key_cells(&row).is_empty();
            let columns = if is_edge { &edge_columns } else { &columns };
            parse_row(columns, &id_names, &row)
        }
    }

    pub(super) fn read_chunks(
        &self,
        file: &InputFile,
        column_types: &ColumnTypes,
        sink: ChunkSink,
    ) -> Result<()> {
        let (input, handle) = file.open_text()?;
        let mut chunks = ChunkBuilder::new(handle, sink, self.create_parser(column_types));
        self.dialect.visit_rows(input, |row| {
            chunks.push_record(
                Location::Line(row.line),
                row.clone(),
                row.bytes.len() + row.count_cells(),
            )
        })?;
        chunks.flush_chunk()
    }
}

/// Returns whether `row` is `----+----`, `────┼────` or `|---|:-:|`.
fn is_horizontal_rule(row: &Row) -> bool {
    String::from_utf8_lossy(&row.bytes).chars().all(|character| "-+=: ─┼".contains(character))
        && row.iterate_cells().any(|cell| cell.bytes.len() > 2 && !cell.is_quoted)
}

/// Returns the count and the noun of a footer such as psql's `(2 rows)`.
fn parse_footer(row: &Row) -> Option<(u64, &str)> {
    let cell =
        row.iterate_cells().next().filter(|cell| row.count_cells() == 1 && !cell.is_quoted)?;
    let text = cell.bytes.strip_prefix(b"(")?.strip_suffix(b")")?;
    let (count, noun) = str::from_utf8(text).ok()?.split_once(' ')?;
    Some((count.parse().ok()?, noun))
}

fn has_total_label(row: &Row) -> bool {
    let label = row.iterate_cells().next().map_or(&[][..], |cell| cell.bytes);
    [&b"total"[..], b"totals", b"grand total"].iter().any(|name| name.eq_ignore_ascii_case(label))
}

/// Returns whether each value after the label of `last_row` is the sum of at least two rows above it.
fn holds_column_sums(last_row: &Row, dialect: &Dialect, file: &InputFile) -> Result<bool> {
    for number_type in [ColumnType::Number, ColumnType::DecimalComma] {
        let parse_number = |cell: Cell| {
            number_type.parse_cell("", str::from_utf8(cell.bytes).ok()?).ok()??.as_f64()
        };
        let (mut sums, mut row_count) = (vec![0.0; last_row.count_used_cells()], 0);
        dialect.visit_rows(file.open_text()?.0, |row| {
            if row.line < last_row.line {
                row_count += 1;
                for (sum, cell) in sums.iter_mut().zip(row.iterate_cells()) {
                    *sum += parse_number(cell).unwrap_or_default();
                }
            }
            Ok(())
        })?;
        let is_sum = |(cell, sum): (Cell, &f64)| {
            cell.bytes.is_empty()
                || parse_number(cell)
                    .is_some_and(|total| (total - sum).abs() <= 1e-9 * total.abs().max(1.0))
        };
        if row_count > 1
            && sums.len() > 1
            && last_row.iterate_cells().zip(&sums).skip(1).all(is_sum)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn parse_row(columns: &[(String, ColumnType)], id_names: &[String], row: &Row) -> Result<Record> {
    // A quote that is not closed makes one row of all the records up to the next quote.
    let describe_lines = || match row.last_line > row.line {
        true => format!("this row takes all lines up to line {}: ", row.last_line),
        false => String::new(),
    };
    ensure!(
        !row.has_text_after_quote,
        "{}text follows the closing quote of a cell; double each quote inside a quoted cell, or pass \
         --quoting none if quotes are text in this file",
        describe_lines()
    );
    let describe_skip_flag = || match row.fits_columns(columns.len()) {
        true => format!(
            "; if every record ends with a separator, pass --column-type {}=skip",
            format_default_name(columns.len() + 1)
        ),
        false => String::new(),
    };
    ensure!(
        row.count_cells() == columns.len(),
        "{}the row has {} cells, but the header has {}{}",
        describe_lines(),
        row.count_cells(),
        columns.len(),
        describe_skip_flag()
    );
    let fields = parse_fields(columns, row)?;
    Ok(match id_names {
        [] => Record::Flat(fields),
        _ => Record::Converted { fields, id_fields: read_id_fields(id_names, row)? },
    })
}

fn parse_fields(columns: &[(String, ColumnType)], row: &Row) -> Result<Fields> {
    let mut fields = Fields::new();
    for ((name, column_type), cell) in columns.iter().zip(row.iterate_cells()) {
        let value = decode_utf8(cell.bytes).and_then(|text| column_type.parse_cell(name, text));
        if let Some(value) = value.with_context(|| format!("column {name:?}"))? {
            fields.insert(name.clone(), value);
        }
    }
    Ok(fields)
}

/// Nests the text of the cells under the empty name, as the ids of stored rows require.
fn read_id_fields(names: &[String], row: &Row) -> Result<Fields> {
    let cells = (names.iter().zip(row.iterate_cells()))
        .filter(|(_, cell)| !cell.bytes.is_empty())
        .map(|(name, cell)| Ok((name.as_str(), decode_utf8(cell.bytes)?)));
    Ok(Fields::from_iter([(String::new(), cells.collect::<Result<Value>>()?)]))
}
