//! Delimited text. A first pass over all files gives each column one type.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use lantern_api::Fields;

use super::{
    ChunkBuilder, ChunkSink, ColumnType, ColumnTypes, InputFile, Record, decode_utf8,
    dialect::Dialect, inference::TableInference, tokenizer::Row,
};
use crate::{ImportArguments, batch::EDGE_KEYS};

/// The dialect and the column names of one file.
pub(super) struct CsvTable {
    dialect: Dialect,
    column_names: Vec<String>,
}

impl CsvTable {
    /// Passes all cells of `file` to `inference`. Returns `None` for an empty file.
    pub(super) fn scan_file(
        file: &InputFile,
        arguments: &ImportArguments,
        inference: &mut TableInference,
    ) -> Result<Option<Self>> {
        let Some(dialect) = Dialect::detect_in_file(file, arguments)? else { return Ok(None) };
        let has_column = |name| dialect.header.has_cell(name);
        let key_names = match has_column(&arguments.id_key) {
            true => &[arguments.id_key.as_str()][..],
            false if has_column("source") && has_column("target") => &EDGE_KEYS,
            false => &[],
        };
        let (mut column_names, mut column_indexes) = (Vec::new(), Vec::new());
        for (number, cell) in (1..).zip(dialect.header.iterate_cells()) {
            let name = match decode_utf8(cell.bytes).context("the header row")? {
                "" => &format!("column_{number}"),
                name => name,
            };
            let (name, index) = inference.add_column(name, key_names, dialect.delimiter);
            column_names.push(name);
            column_indexes.push(index);
        }
        let mut distinct_names = BTreeSet::new();
        if let Some(name) = column_names.iter().find(|name| !distinct_names.insert(*name)) {
            bail!("the header row has the column {name:?} twice");
        }

        let mut total_line = None;
        dialect.visit_rows(file.open_text()?.0, |row| {
            let mut cells = row.iterate_cells().peekable();
            let is_total =
                cells.peek().is_some_and(|cell| cell.bytes.eq_ignore_ascii_case(b"total"));
            total_line = is_total.then_some(row.line);
            if row.fits_columns(column_indexes.len()) && !row.has_text_after_quote {
                for (index, cell) in column_indexes.iter().zip(cells) {
                    inference.observe_cell(*index, cell, &file.name, row.line);
                }
            }
            Ok(())
        })?;
        if let Some(line) = total_line {
            eprintln!(
                "warning: line {line}: the last row looks like a total, but is read as a record"
            );
        }
        Ok(Some(Self { dialect, column_names }))
    }

    pub(super) fn read_chunks(
        &self,
        file: &InputFile,
        column_types: &ColumnTypes,
        sink: ChunkSink,
    ) -> Result<()> {
        let columns: Arc<[(String, ColumnType)]> =
            self.column_names.iter().map(|name| (name.clone(), column_types[name])).collect();
        let (input, handle) = file.open_text()?;
        let mut chunks = ChunkBuilder::new(handle, sink, move |row| parse_row(&columns, &row));
        self.dialect.visit_rows(input, |row| {
            chunks.push_record(row.line, row.clone(), row.bytes.len() + row.count_cells())
        })?;
        chunks.flush_chunk()
    }
}

fn parse_row(columns: &[(String, ColumnType)], row: &Row) -> Result<Record> {
    ensure!(
        !row.has_text_after_quote,
        "text follows the closing quote of a cell; double each quote inside a quoted cell, or pass \
         --quoting none if quotes are text in this file"
    );
    ensure!(
        row.fits_columns(columns.len()),
        "the row has {} cells, but the header has {}",
        row.count_cells(),
        columns.len()
    );
    let mut fields = Fields::new();
    for ((name, column_type), cell) in columns.iter().zip(row.iterate_cells()) {
        let value = decode_utf8(cell.bytes).and_then(|text| column_type.parse_cell(name, text));
        if let Some(value) = value.with_context(|| format!("column {name:?}"))? {
            fields.insert(name.clone(), value);
        }
    }
    Ok(Record::Flat(fields))
}
