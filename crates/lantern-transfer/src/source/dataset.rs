//! All files of an import, read as one sequence of chunks.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail};
use lantern_api::{Fields, Schema, check_format_version};

use super::{
    Chunk, ChunkSink, ColumnTypes, InputFile, Record, csv::CsvTable, inference::TableInference,
    jsonl, parquet,
};
use crate::{
    ImportArguments, export::EXPORT_FORMAT_VERSION, file_type::Format, parquet_layout::ExportLayout,
};

pub(crate) struct Dataset {
    pub(crate) arguments: ImportArguments,
    /// The tenant's schema, with the fields that the import adds.
    pub(crate) schema: Schema,
    pub(crate) files: Vec<Arc<InputFile>>,
    /// For each file, its table if it is delimited text and not empty.
    tables: Vec<Option<CsvTable>>,
    /// The types of the CSV columns and of the partition keys.
    column_types: ColumnTypes,
}

/// Returns the schema in `file`, if `lantern export` wrote it.
pub(crate) fn read_export_schema(file: &InputFile) -> Result<Option<Schema>> {
    let header = match file.format {
        Format::Csv => None,
        Format::Jsonl => jsonl::read_export_header(file)?,
        Format::Parquet => ExportLayout::read_from_schema(parquet::read_metadata(file)?.schema())?
            .map(|layout| layout.header),
    };
    let Some(header) = header else { return Ok(None) };
    check_format_version("export", header.format_version, EXPORT_FORMAT_VERSION)?;
    Ok(Some(header.schema))
}

impl Dataset {
    /// Infers the column types, which takes a pass over each CSV file.
    pub(crate) fn scan_files(
        files: Vec<InputFile>,
        arguments: ImportArguments,
        schema: Schema,
    ) -> Result<Self> {
        let mut inference = TableInference::new(&schema, &arguments.column_type);
        let (mut tables, mut column_names) = (Vec::new(), BTreeSet::new());
        for file in &files {
            let table = match file.format {
                Format::Jsonl => Ok(None),
                Format::Csv => CsvTable::scan_file(file, &arguments, &mut inference),
                Format::Parquet => parquet::check_columns(file, &arguments).map(|names| {
                    column_names.extend(names);
                    None
                }),
            };
            tables.push(table.context(file.name.clone())?);
            for (key, value) in &file.partitions {
                inference.observe_partition(key, value, &file.name);
            }
        }
        let column_types = inference.resolve_types()?;
        column_names.extend(column_types.keys().cloned());
        if let Some((name, _)) =
            arguments.column_type.iter().find(|(name, _)| !column_names.contains(name))
        {
            bail!(
                "--column-type names {name:?}, but the CSV and Parquet columns are {column_names:?}"
            );
        }
        if !column_types.is_empty() {
            let descriptions: Vec<String> = column_types
                .iter()
                .map(|(name, column_type)| format!("{name:?} {column_type}"))
                .collect();
            eprintln!("columns: {}", descriptions.join(", "));
        }
        let files = files.into_iter().map(Arc::new).collect();
        Ok(Self { arguments, schema, files, tables, column_types })
    }

    /// Passes each chunk and its file to `sink`, in order; an error stops the reader.
    pub(crate) fn read_chunks(
        &self,
        mut sink: impl FnMut(&Arc<InputFile>, Chunk) -> Result<()>,
    ) -> Result<()> {
        for (index, file) in self.files.iter().enumerate() {
            let partition_fields = self.parse_partitions(file).context(file.name.clone())?;
            let result = self.read_file(index, &mut |mut chunk| {
                chunk.progress = (index as f64 + chunk.progress) / self.files.len() as f64;
                sink(file, add_fields(chunk, partition_fields.clone()))
            });
            result.context(file.name.clone())?;
        }
        Ok(())
    }

    fn read_file(&self, index: usize, sink: ChunkSink) -> Result<()> {
        let file = &self.files[index];
        match (file.format, &self.tables[index]) {
            (Format::Jsonl, _) => jsonl::read_chunks(file, &self.schema, sink),
            (Format::Parquet, _) => parquet::read_chunks(file, &self.arguments, &self.schema, sink),
            (Format::Csv, Some(table)) => table.read_chunks(file, &self.column_types, sink),
            (Format::Csv, None) => Ok(()),
        }
    }

    fn parse_partitions(&self, file: &InputFile) -> Result<Fields> {
        let mut fields = Fields::new();
        for (key, text) in &file.partitions {
            let column_type = self.column_types.get(key).unwrap_or(&super::ColumnType::String);
            fields.extend(column_type.parse_cell(key, text)?.map(|value| (key.clone(), value)));
        }
        Ok(fields)
    }
}

/// Adds `default_fields` to the records of `chunk` that lack them.
fn add_fields(chunk: Chunk, default_fields: Fields) -> Chunk {
    let parse_records = Box::new(move || {
        let mut records = (chunk.parse_records)();
        for (name, value) in &default_fields {
            for (_, record) in &mut records {
                if let Ok(Record::Flat(fields)) = record {
                    fields.entry(name).or_insert_with(|| value.clone());
                }
            }
        }
        records
    });
    Chunk { progress: chunk.progress, parse_records }
}
