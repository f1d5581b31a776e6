//! All files of an import, read as one sequence of chunks.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use lantern_api::{Fields, Schema, check_format_version};
use serde_json::Value;

use super::{
    Chunk, ChunkSink, ColumnType, ColumnTypes, InputFile, Record, csv::CsvTable,
    generated_ids::IdGenerator, inference::TableInference, jsonl, parquet,
};
use crate::{
    ImportArguments,
    batch::{EDGE_KEYS, check_row_keys},
    export::EXPORT_FORMAT_VERSION,
    file_type::Format,
    parquet_layout::ExportLayout,
};

pub(crate) struct Dataset {
    pub(crate) arguments: ImportArguments,
    /// The tenant's schema, with the fields that the import adds.
    pub(crate) schema: Schema,
    pub(crate) files: Vec<Arc<InputFile>>,
    pub(crate) id_generator: IdGenerator,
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
        Format::Parquet => ExportLayout::read_from_metadata(&parquet::read_metadata(file)?)?
            .map(|layout| layout.header),
    };
    let Some(header) = header else { return Ok(None) };
    check_format_version("export", header.format_version, EXPORT_FORMAT_VERSION)?;
    Ok(Some(header.schema))
}

/// Fails if the columns of `file` fit both rows and edges, whichever of their cells are empty.
fn check_key_columns<'a>(
    file: &'a InputFile,
    column_names: impl Iterator<Item = &'a String>,
    arguments: &ImportArguments,
) -> Result<()> {
    let partition_keys =
        file.partitions.iter().map(|(key, _)| key).chain(&file.null_partition_keys);
    let is_skipped = |name: &str| arguments.column_type.contains(&(name.into(), ColumnType::Skip));
    let names = Vec::from_iter(column_names.chain(partition_keys).filter(|name| !is_skipped(name)));
    let has_id = names.iter().any(|name| name.eq_ignore_ascii_case(arguments.get_id_key()));
    if has_id && read_export_schema(file)?.is_none() {
        check_row_keys(names.into_iter(), arguments)?;
    }
    Ok(())
}

/// Fails if the header of a file may be a record, and no other file shows that it is not.
fn check_headers(files: &[Arc<InputFile>], tables: &[Option<CsvTable>]) -> Result<()> {
    let certain_tables = tables.iter().flatten().filter(|table| table.has_certain_header);
    let headers = BTreeSet::from_iter(certain_tables.map(|table| &table.column_names));
    for (file, table) in files.iter().zip(tables) {
        if let Some(table) = table.as_ref().filter(|table| !headers.contains(&table.column_names)) {
            bail!(
                "{}: line {1} is either the header or a record; pass --header-line {1} if it has the \
                 column names, or else add a header, as PostgreSQL's COPY does with the option HEADER",
                file.name,
                table.get_header_line()
            );
        }
    }
    Ok(())
}

impl Dataset {
    /// Infers the column types, which takes a pass over each CSV file.
    pub(crate) fn scan_files(
        files: Vec<Arc<InputFile>>,
        arguments: ImportArguments,
        schema: Schema,
    ) -> Result<Self> {
        let mut inference = TableInference::new(&schema, &arguments.column_type);
        let (mut tables, mut column_names) = (Vec::new(), BTreeSet::new());
        for file in &files {
            let mut parquet_names = BTreeSet::new();
            let table = match file.format {
                Format::Jsonl => jsonl::check_single_object(file, &schema, &arguments)
                    .and_then(|()| jsonl::check_leading_keys(file, &schema, &arguments))
                    .map(|()| None),
                Format::Csv => CsvTable::scan_file(file, &arguments, &mut inference),
                Format::Parquet => parquet::check_columns(file, &arguments).map(|names| {
                    parquet_names = names;
                    None
                }),
            };
            let table = table.context(file.name.clone())?;
            let csv_names = table.iter().flat_map(|table| &table.column_names);
            check_key_columns(file, csv_names.chain(&parquet_names), &arguments)
                .context(file.name.clone())?;
            column_names.extend(parquet_names);
            tables.push(table);
            for (key, value) in &file.partitions {
                // An export names its own id column, so that `id` can be a field.
                let is_id = key.eq_ignore_ascii_case(arguments.get_id_key())
                    && read_export_schema(file)?.is_none();
                let key_names = is_id.then_some(key.as_str());
                inference.observe_partition(key, value, key_names.as_slice(), &file.name);
            }
        }
        check_headers(&files, &tables)?;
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
        let id_generator = IdGenerator::default();
        let mut dataset = Self { arguments, schema, files, id_generator, tables, column_types };
        if dataset.arguments.generate_ids {
            dataset.id_generator = dataset.create_id_generator()?;
        }
        Ok(dataset)
    }

    /// Takes a pass over the files that share their shard name with another, and over JSON arrays,
    /// in which records can share a line.
    fn create_id_generator(&self) -> Result<IdGenerator> {
        let mut file_indexes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (index, file) in self.files.iter().enumerate() {
            file_indexes.entry(&file.shard_name).or_default().insert(&file.path, index);
        }
        let mut generator = IdGenerator::default();
        for indexes in file_indexes.into_values() {
            let file = &self.files[*indexes.values().next().expect("a shard name has a file")];
            let is_array =
                file.format == Format::Jsonl && jsonl::is_array(file).context(file.name.clone())?;
            if indexes.len() == 1 && !is_array {
                continue;
            }
            let mut hash_counts = HashMap::new();
            self.read_files(indexes.into_values(), |file, chunk| {
                generator.count_collisions(
                    file,
                    chunk,
                    self.arguments.get_id_key(),
                    &mut hash_counts,
                );
                Ok(())
            })?;
        }
        Ok(generator)
    }

    /// Passes each chunk and its file to `sink`, in order; an error stops the reader.
    pub(crate) fn read_chunks(
        &self,
        sink: impl FnMut(&Arc<InputFile>, Chunk) -> Result<()>,
    ) -> Result<()> {
        self.read_files(0..self.files.len(), sink)
    }

    fn read_files(
        &self,
        indexes: impl Iterator<Item = usize>,
        mut sink: impl FnMut(&Arc<InputFile>, Chunk) -> Result<()>,
    ) -> Result<()> {
        for index in indexes {
            let file = &self.files[index];
            let partition_fields = self.parse_partitions(file).context(file.name.clone())?;
            let result = self.read_file(index, &partition_fields, &mut |mut chunk| {
                chunk.progress = (index as f64 + chunk.progress) / self.files.len() as f64;
                sink(file, add_fields(chunk, partition_fields.clone(), &self.arguments))
            });
            result.context(file.name.clone())?;
        }
        Ok(())
    }

    fn read_file(
        &self,
        index: usize,
        partition_fields: &[PartitionField],
        sink: ChunkSink,
    ) -> Result<()> {
        let file = &self.files[index];
        match (file.format, &self.tables[index]) {
            (Format::Jsonl, _) => jsonl::read_chunks(file, &self.schema, sink),
            (Format::Parquet, _) => {
                let cells = (partition_fields.iter())
                    .filter_map(|field| Some((field.name.clone(), field.value.clone()?)));
                parquet::read_chunks(file, &self.arguments, &self.schema, cells.collect(), sink)
            }
            (Format::Csv, Some(table)) => table.read_chunks(file, &self.column_types, sink),
            (Format::Csv, None) => Ok(()),
        }
    }

    fn parse_partitions(&self, file: &InputFile) -> Result<Vec<PartitionField>> {
        let parse_partition = |(name, text): &(String, String)| {
            let column_type = self.column_types.get(name).unwrap_or(&ColumnType::String);
            let id_value = (self.arguments.generate_ids)
                .then(|| TableInference::parse_id_partition(name, text));
            // Beside Parquet, a null has a partition of its own, so an empty name is the empty string.
            let is_string = file.format == Format::Parquet && *column_type == ColumnType::String;
            Ok(PartitionField {
                name: name.clone(),
                value: column_type.parse_cell(name, text)?.or(is_string.then(|| "".into())),
                id_value,
                edge_key_text: (EDGE_KEYS.iter().any(|key| key.eq_ignore_ascii_case(name))
                    && !self
                        .arguments
                        .column_type
                        .iter()
                        .any(|(other, _)| other.eq_ignore_ascii_case(name)))
                .then(|| text.clone())
                .filter(|text| !text.is_empty()),
            })
        };
        file.partitions.iter().map(parse_partition).collect()
    }
}

#[derive(Clone)]
struct PartitionField {
    name: String,
    value: Option<Value>,
    /// With `--generate-ids`, the value that this partition alone gives.
    id_value: Option<Value>,
    /// The value for an edge, if this is its source, label or target and has no `--column-type`.
    edge_key_text: Option<String>,
}

impl PartitionField {
    fn add_to_record(&self, record: &mut Record) {
        let add_default = |fields: &mut Fields, value: &Option<Value>| {
            if let Some(value) = value {
                fields.entry(&self.name).or_insert_with(|| value.clone());
            }
        };
        if let (Record::Flat(fields), Some(_)) = (&mut *record, &self.id_value) {
            *record =
                Record::Converted { id_fields: fields.clone(), fields: std::mem::take(fields) };
        }
        match record {
            Record::Flat(fields) => add_default(fields, &self.value),
            Record::Converted { fields, id_fields } => {
                add_default(fields, &self.value);
                add_default(id_fields, &self.id_value);
            }
            Record::Operation(_) => {}
        }
    }
}

/// Adds `partition_fields` to the records of `chunk` that lack them.
fn add_fields(
    chunk: Chunk,
    partition_fields: Vec<PartitionField>,
    arguments: &ImportArguments,
) -> Chunk {
    let (id_key, needs_label) =
        (arguments.get_id_key().to_owned(), arguments.generate_ids && arguments.label.is_none());
    let parse_records = Box::new(move || {
        let mut records = (chunk.parse_records)();
        for record in records.iter_mut().filter_map(|(_, record)| record.as_mut().ok()) {
            if let Record::Flat(fields) | Record::Converted { fields, .. } = record {
                add_edge_keys(fields, &partition_fields, &id_key, needs_label);
            }
            partition_fields.iter().for_each(|field| field.add_to_record(record));
        }
        records
    });
    Chunk { progress: chunk.progress, parse_records }
}

/// If `fields` is an edge, adds the text of the partitions that hold its source, label or target. In
/// a row, a partition of such a name is an ordinary field.
fn add_edge_keys(
    fields: &mut Fields,
    partition_fields: &[PartitionField],
    id_key: &str,
    needs_label: bool,
) {
    let edge_keys = (partition_fields.iter())
        .filter_map(|field| Some((&field.name, field.edge_key_text.as_ref()?)));
    let has_key = |key: &str| {
        fields.iter().any(|(name, value)| name.eq_ignore_ascii_case(key) && !value.is_null())
            || partition_fields.iter().any(|field| field.name.eq_ignore_ascii_case(key))
    };
    if edge_keys.clone().next().is_some()
        && !has_key(id_key)
        && EDGE_KEYS.iter().all(|key| has_key(key) || (*key == "label" && !needs_label))
    {
        for (name, text) in edge_keys {
            fields.entry(name).or_insert_with(|| text.as_str().into());
        }
    }
}
