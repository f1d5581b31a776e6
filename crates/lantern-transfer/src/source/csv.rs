//! Delimited text. A first pass over all files gives each column one type.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{Fields, Schema};
use serde_json::Value;

use super::{
    Chunk, ChunkBuilder, ChunkSink, ColumnType, ColumnTypes, InputFile, LegacyReadings, Location,
    Record, decode_utf8,
    dialect::{Dialect, format_default_name},
    edge_cells::EdgeCells,
    inference::TableInference,
    key_cells::KeyColumn,
    quoting::{DoubleQuoteEvidence, EscapeEvidence},
    retyped_ids::LEADING_CELL_COUNT,
    tokenizer::{Cell, Quoting, Row},
};
use crate::{ImportArguments, batch::EDGE_KEYS};

/// The dialect and the column names of one file.
pub(super) struct CsvTable {
    dialect: Dialect,
    pub(super) column_names: Vec<String>,
    edge_cells: EdgeCells,
    /// With `--generate-ids`, the columns as this file alone gives them.
    id_columns: Vec<(String, ColumnType)>,
    /// With `--generate-ids`, the names that releases up to format 3 gave the columns.
    legacy_names: Vec<String>,
    /// With `--generate-ids`, how the type of each column changes within this file. `None` for a
    /// column whose legacy type is not inferred.
    last_type_changes: Vec<Option<TypeChange>>,
}

#[derive(Clone, Copy)]
struct TypeChange {
    line: u64,
    column_type: ColumnType,
}

impl CsvTable {
    /// Passes all cells of `file` to both inferences. Returns `None` for an empty file.
    pub(super) fn scan_file(
        file: &InputFile,
        arguments: &ImportArguments,
        inference: &mut TableInference,
        legacy_inference: &mut TableInference,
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
        let (mut legacy_names, mut legacy_indexes) = (Vec::new(), Vec::new());
        let mut id_inference =
            arguments.generate_ids.then(|| TableInference::new(&Schema::default(), &[]));
        for (number, cell) in (1..).zip(dialect.header.iterate_cells()) {
            let name = match decode_utf8(cell.bytes).context("the header row")? {
                "" => &format_default_name(number),
                name => name,
            };
            if let Some(id_inference) = &mut id_inference {
                id_inference.add_column(name, key_names, dialect.delimiter);
                let (name, index) = legacy_inference.add_column(name, key_names, dialect.delimiter);
                legacy_names.push(name);
                legacy_indexes.push(index);
            }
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
        let initial_type = TypeChange { line: 0, column_type: ColumnType::String };
        let mut last_type_changes = Vec::from_iter(
            (legacy_indexes.iter())
                .map(|index| legacy_inference.is_inferred(*index).then_some(initial_type)),
        );
        let mut observe_row = |row: &Row| {
            quotes.observe_row(row, &dialect);
            escapes.observe_row(row);
            if dialect.is_valid_row(row) {
                let edge_indexes = edge_cells.list_key_cells(row);
                let edge_columns = edge_columns.iter_mut().filter(|_| !edge_indexes.is_empty());
                id_column.iter_mut().chain(edge_columns).for_each(|column| column.observe_row(row));
                for (index, cell) in legacy_indexes.iter().zip(row.iterate_cells()) {
                    legacy_inference.observe_cell(*index, cell, &file.name, row.line);
                }
                for (index, cell) in row.iterate_cells().enumerate() {
                    if !edge_indexes.contains(&index) {
                        inference.observe_cell(column_indexes[index], cell, &file.name, row.line);
                    }
                }
                if let Some(id_inference) = &mut id_inference {
                    for (index, cell) in row.iterate_cells().enumerate() {
                        id_inference.observe_cell(index, cell, &file.name, row.line);
                    }
                    for (index, change) in last_type_changes.iter_mut().enumerate() {
                        let column_type = id_inference.get_id_type(index).to_legacy_type();
                        if change.is_some_and(|change| change.column_type != column_type) {
                            *change = Some(TypeChange { line: row.line, column_type });
                        }
                    }
                }
            }
        };
        // A row that is labelled as a total is observed once it has turned out to be a record.
        let mut labelled_row = None;
        let visit_row = |row: &Row| {
            labelled_row.take().inspect(&mut observe_row);
            match has_total_label(row) {
                true => labelled_row = Some(row.clone()),
                false => observe_row(row),
            }
            Ok(())
        };
        // Releases up to format 3 took a repeated header with a byte-order mark for a record.
        let mut marked_header = None;
        dialect.visit_rows_and_headers(file.open_text()?.0, visit_row, |row| {
            if row.bytes != dialect.header.bytes && dialect.is_valid_row(row) {
                marked_header = Some(row.clone());
            }
        })?;
        let mut total_line = None;
        if let Some(row) = labelled_row {
            let location = format!("{}: line {}", file.name, row.line);
            if holds_column_sums(&row, &dialect, file)? {
                eprintln!("{location}: skipped the last row, which is the total of the others");
                total_line = Some(row.line);
            } else {
                eprintln!(
                    "warning: {location}: the last row is not the total of the others, so it is a record"
                );
                observe_row(&row);
            }
        }
        dialect.total_line = total_line;
        if arguments.quoting.is_none() && dialect.quoting == Quoting::Double {
            quotes.check_merged_rows()?;
            escapes.check_literal_backslashes()?;
        }
        id_column.iter().chain(&edge_columns).try_for_each(KeyColumn::check_cells)?;
        if let Some(row) = marked_header {
            for (index, cell) in legacy_indexes.iter().zip(row.iterate_cells()) {
                legacy_inference.observe_cell(*index, cell, &file.name, row.line);
            }
        }
        let id_columns = id_inference.map(TableInference::resolve_id_types).unwrap_or_default();
        Ok(Some(Self {
            dialect,
            column_names,
            edge_cells,
            id_columns,
            legacy_names,
            last_type_changes,
        }))
    }

    fn create_parser(
        &self,
        column_types: &ColumnTypes,
        legacy_types: &ColumnTypes,
    ) -> impl Fn(Row) -> Result<Record> + Clone + Send + use<> {
        let columns: Arc<[(String, ColumnType)]> =
            self.column_names.iter().map(|name| (name.clone(), column_types[name])).collect();
        let id_columns: Arc<[(String, ColumnType)]> = self.id_columns.as_slice().into();
        let legacy_columns: Arc<[(String, ColumnType)]> =
            self.legacy_names.iter().map(|name| (name.clone(), legacy_types[name])).collect();
        let legacy_columns = (legacy_columns != columns).then_some(legacy_columns);
        let edge_cells = Arc::new(self.edge_cells.clone());
        let mut edge_columns = columns.to_vec();
        for index in edge_cells.list_key_columns() {
            edge_columns[*index].1 = ColumnType::String;
        }
        let edge_columns = Arc::<[_]>::from(edge_columns);
        move |row| {
            let is_edge = !edge_cells.list_key_cells(&row).is_empty();
            let columns = if is_edge { &edge_columns } else { &columns };
            parse_row(columns, &id_columns, legacy_columns.as_deref(), &row)
        }
    }

    /// Passes each record to `visit` that has unsettled cells (see [`super::retyped_ids`]), as a
    /// chunk of its own and with the legacy name and the text of those cells.
    pub(super) fn visit_unsettled_records(
        &self,
        file: &InputFile,
        column_types: &ColumnTypes,
        legacy_types: &ColumnTypes,
        has_unsettled_partition: bool,
        mut visit: impl FnMut(Chunk, Vec<(&str, &str)>) -> Result<()>,
    ) -> Result<()> {
        let parse_record = self.create_parser(column_types, legacy_types);
        let get_settled_line = |(name, change): (&String, &Option<TypeChange>)| match change {
            Some(change) if change.column_type != legacy_types[name] => u64::MAX,
            change => change.map_or(0, |change| change.line),
        };
        let settled_lines = Vec::from_iter(
            self.legacy_names.iter().zip(&self.last_type_changes).map(get_settled_line),
        );
        let mut cell_counts = vec![0; settled_lines.len()];
        self.dialect.visit_rows(file.open_text()?.0, |row| {
            let mut cells = Vec::new();
            for ((index, name), cell) in
                self.legacy_names.iter().enumerate().zip(row.iterate_cells())
            {
                let Some(text) = str::from_utf8(cell.bytes).ok().filter(|text| !text.is_empty())
                else {
                    continue;
                };
                cell_counts[index] += 1;
                if cell_counts[index] <= LEADING_CELL_COUNT || row.line < settled_lines[index] {
                    cells.push((name.as_str(), text));
                }
            }
            if cells.is_empty() && !has_unsettled_partition {
                return Ok(());
            }
            let records = vec![(Location::Line(row.line), parse_record(row.clone()))];
            visit(Chunk { progress: 0.0, parse_records: Box::new(|| records) }, cells)
        })
    }

    pub(super) fn read_chunks(
        &self,
        file: &InputFile,
        column_types: &ColumnTypes,
        legacy_types: &ColumnTypes,
        sink: ChunkSink,
    ) -> Result<()> {
        let (input, handle) = file.open_text()?;
        let mut chunks =
            ChunkBuilder::new(handle, sink, self.create_parser(column_types, legacy_types));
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

fn parse_row(
    columns: &[(String, ColumnType)],
    id_columns: &[(String, ColumnType)],
    legacy_columns: Option<&[(String, ColumnType)]>,
    row: &Row,
) -> Result<Record> {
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
    Ok(match id_columns {
        [] => Record::Flat(fields),
        _ => Record::Converted {
            fields,
            id_fields: read_id_fields(id_columns, row)?,
            legacy_readings: LegacyReadings {
                fields: legacy_columns.and_then(|columns| parse_fields(columns, row).ok()),
                default_fields: Some(parse_default_fields(id_columns, row)?),
            },
        },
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

/// Nests the text of the cells under the empty name, which no column has, so that the id of one
/// record cannot be the legacy id of another.
fn read_id_fields(columns: &[(String, ColumnType)], row: &Row) -> Result<Fields> {
    let cells = (columns.iter().zip(row.iterate_cells()))
        .filter(|(_, cell)| !cell.bytes.is_empty())
        .map(|((name, _), cell)| Ok((name.as_str(), decode_utf8(cell.bytes)?)));
    Ok(Fields::from_iter([(String::new(), cells.collect::<Result<Value>>()?)]))
}

/// Keeps each list of floats in the form of a declared vector.
fn parse_default_fields(columns: &[(String, ColumnType)], row: &Row) -> Result<Fields> {
    let mut id_fields = Fields::new();
    for ((name, column_type), cell) in columns.iter().zip(row.iterate_cells()) {
        let text = decode_utf8(cell.bytes)?;
        let value = match column_type.parse_cell(name, text) {
            Ok(Some(Value::Array(elements))) if elements.iter().any(Value::is_f64) => {
                Some(text.trim().into())
            }
            result => result.unwrap_or_else(|_| Some(text.into())),
        };
        id_fields.extend(value.map(|value| (name.clone(), value)));
    }
    Ok(id_fields)
}
