//! Parquet files. A null is a missing field.

use std::{collections::BTreeSet, fs::File, slice::Iter, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow_array::{Array, RecordBatch, cast::AsArray, types::Float32Type};
use arrow_schema::{DataType, Field, FieldRef, TimeUnit, extension::EXTENSION_TYPE_NAME_KEY};
use lantern_api::{Fields, Schema, VectorEncoding, encode_vector};
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder},
    },
    basic::{ConvertedType, LogicalType, Type as PhysicalType},
    file::metadata::{FileMetaData, ParquetMetaData, ParquetMetaDataReader},
    schema::types::ColumnDescPtr,
};
use serde_json::Value;

use super::{
    Chunk, ChunkSink, ColumnType, ColumnTypes, InputFile, Location, MAX_CHUNK_BYTES,
    MAX_CHUNK_RECORD_COUNT, Record,
    arrow_value::{CONVERTED_JSON_KEY, ColumnConverter, get_list},
    range_index::RangeIndex,
};
use crate::{
    ImportArguments,
    parquet_layout::{ExportLayout, OVERFLOW_COLUMN},
};

const READ_ROW_COUNT: usize = 1024;

/// Reads the footer, whose row count is replaced with that of the row groups. Some writers leave it
/// at 0, and the reader would take that as its batch size.
pub(super) fn read_metadata(file: &InputFile) -> Result<ArrowReaderMetadata> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&File::open(&file.path)?)?;
    let (footer, row_groups) = (metadata.file_metadata(), metadata.row_groups());
    let footer = FileMetaData::new(
        footer.version(),
        row_groups.iter().map(|row_group| row_group.num_rows()).sum(),
        footer.created_by().map(str::to_owned),
        footer.key_value_metadata().cloned(),
        footer.schema_descr_ptr(),
        footer.column_orders().cloned(),
    );
    let metadata = Arc::new(ParquetMetaData::new(footer, row_groups.to_vec()));
    correct_leaf_fields(ArrowReaderMetadata::try_new(metadata, ArrowReaderOptions::new())?)
}

/// Reads Spark's INT96 timestamps in microseconds, since nanoseconds overflow after the year 2262.
/// Marks the columns that have only the older, converted type JSON, which the reader ignores.
fn correct_leaf_fields(metadata: ArrowReaderMetadata) -> Result<ArrowReaderMetadata> {
    let mut leaf_columns = metadata.parquet_schema().columns().iter();
    let fields: Vec<FieldRef> = metadata
        .schema()
        .fields()
        .iter()
        .map(|field| correct_field(field, &mut leaf_columns))
        .collect();
    if fields[..] == metadata.schema().fields()[..] {
        return Ok(metadata);
    }
    let schema =
        arrow_schema::Schema::new_with_metadata(fields, metadata.schema().metadata().clone());
    let options = ArrowReaderOptions::new().with_schema(schema.into());
    Ok(ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?)
}

/// `leaf_columns` yields each leaf column, in depth-first order.
fn correct_field(field: &Field, leaf_columns: &mut Iter<ColumnDescPtr>) -> FieldRef {
    use DataType::{
        FixedSizeList, LargeList, LargeListView, List, ListView, Map, Struct, Timestamp,
    };
    let mut metadata = field.metadata().clone();
    let mut correct_child = |child: &FieldRef| correct_field(child, leaf_columns);
    let data_type = match field.data_type() {
        Struct(children) => Struct(children.iter().map(correct_child).collect()),
        List(child) => List(correct_child(child)),
        LargeList(child) => LargeList(correct_child(child)),
        ListView(child) => ListView(correct_child(child)),
        LargeListView(child) => LargeListView(correct_child(child)),
        FixedSizeList(child, length) => FixedSizeList(correct_child(child), *length),
        Map(child, is_sorted) => Map(correct_child(child), *is_sorted),
        leaf_type => {
            let value_type = match leaf_type {
                DataType::Dictionary(_, value_type) => value_type,
                _ => leaf_type,
            };
            let column = leaf_columns.next();
            if column.is_some_and(|column| column.converted_type() == ConvertedType::JSON)
                && field.extension_type_name().is_none()
            {
                metadata.insert(EXTENSION_TYPE_NAME_KEY.to_owned(), "arrow.json".to_owned());
                metadata.insert(CONVERTED_JSON_KEY.to_owned(), String::new());
            }
            match (column.map(|column| column.physical_type()), value_type) {
                (Some(PhysicalType::INT96), Timestamp(_, zone)) => {
                    Timestamp(TimeUnit::Microsecond, zone.clone())
                }
                _ => leaf_type.clone(),
            }
        }
    };
    field.clone().with_data_type(data_type).with_metadata(metadata).into()
}

/// Returns the column names, or an error for a column whose values would be misread.
pub(super) fn check_columns(
    file: &InputFile,
    arguments: &ImportArguments,
) -> Result<BTreeSet<String>> {
    let (metadata, mut names) = (read_metadata(file)?, BTreeSet::new());
    let columns = metadata.parquet_schema().root_schema().get_fields();
    let layout = ExportLayout::read_from_metadata(&metadata)?;
    for (index, (field, column)) in metadata.schema().fields().iter().zip(columns).enumerate() {
        let name = field.name();
        ensure!(names.insert(name.clone()), "the file has the column {name:?} twice");
        ensure!(
            is_supported(field, column)
                || arguments.column_type.contains(&(name.clone(), ColumnType::Skip)),
            "column {name:?}: intervals, periods and variants are not supported; cast the column to \
             text or JSON, or pass --column-type \"{name}=skip\""
        );
        let has_type = arguments.column_type.iter().any(|(other, _)| other == name);
        if let Some(layout) = layout.as_ref().filter(|_| !has_type) {
            layout.check_renamed_column(field, metadata.schema())?;
            ensure!(
                !(layout.is_untyped_json(field) && may_be_decoded(file, &metadata, index)?),
                "column {name:?} was exported as JSON text, but no cell is an object, an array or a \
                 quoted string, so its strings may be decoded values; pass --column-type \
                 \"{name}=json\" or \"{name}=string\""
            );
        }
        let is_overflow = name
            .strip_suffix(OVERFLOW_COLUMN)
            .is_some_and(|prefix| prefix.trim_matches('_').is_empty());
        ensure!(
            layout.is_some() || !is_overflow || has_type,
            "column {name:?} shows that this is an export, but the program that rewrote it dropped \
             the metadata with its schema and column types; rewrite it with pandas or pyarrow, or \
             import it as a plain table with --schema, --column-type \"{name}=skip\", and \
             --column-type NAME=json for each column that has become JSON text"
        );
    }
    for (name, text) in &file.partitions {
        let has_type = arguments.column_type.iter().any(|(other, _)| other == name);
        let Some(layout) = layout.as_ref().filter(|_| !has_type) else { continue };
        layout.restore_partition(name, text, metadata.schema())?;
    }
    if let Some(index) = RangeIndex::read_from_metadata(&metadata) {
        let row_count = metadata.metadata().file_metadata().num_rows() as u64;
        index.check_column_type(&arguments.column_type, row_count)?;
        names.insert(index.name);
    }
    Ok(names)
}

/// Returns whether the column has strings, and only such as "3.1", which is both the JSON text of a
/// number and a decoded string.
fn may_be_decoded(
    file: &InputFile,
    metadata: &ArrowReaderMetadata,
    column_index: usize,
) -> Result<bool> {
    let field = metadata.schema().field(column_index);
    let converter = ColumnConverter { name: field.name(), column_type: None, is_for_id: false };
    let projection = ProjectionMask::roots(metadata.parquet_schema(), [column_index]);
    let input = File::open(&file.path)?;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(input, metadata.clone());
    let mut has_string = false;
    for batch in builder.with_projection(projection).with_batch_size(READ_ROW_COUNT).build()? {
        let batch = batch?;
        for index in 0..batch.num_rows() {
            match converter.convert_value(field, batch.column(0), index) {
                Ok(Value::String(text)) if text.starts_with(['{', '[', '"']) => return Ok(false),
                cell => has_string |= cell.is_ok_and(|value| value.is_string()),
            }
        }
    }
    Ok(has_string)
}

fn is_supported(field: &Field, column: &parquet::schema::types::Type) -> bool {
    !(list_nested_fields(field).into_iter().any(is_interval) || has_variant(column))
}

/// Returns `field` and the fields inside it, at any depth.
fn list_nested_fields(field: &Field) -> Vec<&Field> {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView, Map, Struct};
    let children = match field.data_type() {
        Struct(children) => &children[..],
        List(child)
        | LargeList(child)
        | ListView(child)
        | LargeListView(child)
        | FixedSizeList(child, _)
        | Map(child, _) => std::slice::from_ref(child),
        _ => &[],
    };
    [field].into_iter().chain(children.iter().flat_map(|child| list_nested_fields(child))).collect()
}

/// The reader drops the months of an interval, and a period of pandas is stored as an ordinal.
fn is_interval(field: &Field) -> bool {
    matches!(field.data_type(), DataType::Interval(_))
        || field.extension_type_name() == Some("pandas.period")
}

fn has_variant(column: &parquet::schema::types::Type) -> bool {
    matches!(column.get_basic_info().logical_type_ref(), Some(LogicalType::Variant(_)))
        || (column.is_group() && column.get_fields().iter().any(|column| has_variant(column)))
}

pub(super) fn read_chunks(
    file: &InputFile,
    arguments: &ImportArguments,
    schema: &Schema,
    partition_cells: Fields,
    sink: ChunkSink,
) -> Result<()> {
    let metadata = read_metadata(file)?;
    let total_row_count = metadata.metadata().file_metadata().num_rows() as u64;
    let vector_types = schema.vectors.keys().map(|name| (name.clone(), ColumnType::Vector));
    let mut converter = RowConverter {
        column_types: vector_types.chain(arguments.column_type.iter().cloned()).collect(),
        layout: ExportLayout::read_from_metadata(&metadata)?,
        generates_ids: arguments.generate_ids,
        id_key: arguments.get_id_key().to_owned(),
        edge_needs_label_cell: arguments.generate_ids
            && arguments.label.is_none()
            && !file.partitions.iter().any(|(key, _)| key.eq_ignore_ascii_case("label")),
        partition_cells,
        null_partition_keys: file.null_partition_keys.clone(),
        range_index: RangeIndex::read_from_metadata(&metadata),
    };
    for (name, text) in &file.partitions {
        let has_type = converter.column_types.contains_key(name);
        if let Some(layout) = converter.layout.as_ref().filter(|_| !has_type) {
            layout.check_partition(name, text, converter.partition_cells.get(name))?;
            let integer = layout.restore_partition(name, text, metadata.schema())?;
            converter.partition_cells.extend(integer.map(|integer| (name.clone(), integer)));
        }
    }
    converter
        .null_partition_keys
        .retain(|key| converter.column_types.get(key) != Some(&ColumnType::Skip));
    let converter = Arc::new(converter);
    let columns = metadata.parquet_schema().root_schema().get_fields();
    let column_indexes = (metadata.schema().fields().iter().enumerate())
        .filter(|(index, field)| {
            !converter.is_skipped(field)
                || (arguments.generate_ids && is_supported(field, &columns[*index]))
        })
        .filter(|(_, field)| {
            !converter.layout.iter().any(|layout| layout.is_index_column(field.name()))
        })
        .map(|(index, _)| index);
    let projection = ProjectionMask::roots(metadata.parquet_schema(), column_indexes);
    let builder =
        ParquetRecordBatchReaderBuilder::new_with_metadata(File::open(&file.path)?, metadata);
    let mut read_row_count = 0;
    for batch in builder.with_projection(projection).with_batch_size(READ_ROW_COUNT).build()? {
        let batch = batch?;
        let row_bytes = batch.get_array_memory_size() / batch.num_rows().max(1);
        let chunk_row_count = (MAX_CHUNK_BYTES / row_bytes.max(1)).clamp(1, MAX_CHUNK_RECORD_COUNT);
        for offset in (0..batch.num_rows()).step_by(chunk_row_count) {
            let rows = batch.slice(offset, chunk_row_count.min(batch.num_rows() - offset));
            let (first_row, converter) = (read_row_count + 1, converter.clone());
            read_row_count += rows.num_rows() as u64;
            let parse_records = Box::new(move || {
                let records = (0..rows.num_rows())
                    .map(|index| converter.convert_row(&rows, index, first_row - 1));
                (first_row..).map(Location::Row).zip(records).collect()
            });
            sink(Chunk {
                progress: read_row_count as f64 / total_row_count as f64,
                parse_records,
            })?;
        }
    }
    ensure!(
        read_row_count == total_row_count,
        "the file is corrupt: its row groups count {total_row_count} rows, but hold {read_row_count}"
    );
    Ok(())
}

struct RowConverter {
    column_types: ColumnTypes,
    /// Present if `lantern export` wrote the file.
    layout: Option<ExportLayout>,
    generates_ids: bool,
    id_key: String,
    edge_needs_label_cell: bool,
    /// The columns that a writer has moved to the names of directories.
    partition_cells: Fields,
    null_partition_keys: Vec<String>,
    range_index: Option<RangeIndex>,
}

impl RowConverter {
    fn is_skipped(&self, field: &Field) -> bool {
        self.column_types.get(field.name()) == Some(&ColumnType::Skip)
    }

    /// `batch_offset` is the number of rows in the file before `batch`.
    fn convert_row(&self, batch: &RecordBatch, index: usize, batch_offset: u64) -> Result<Record> {
        let mut fields = Fields::new();
        if let Some(range @ RangeIndex { name, .. }) = &self.range_index {
            let column_type = self.column_types.get(name).unwrap_or(&ColumnType::Number);
            let text = range.get_value(batch_offset + index as u64).to_string();
            fields.extend(column_type.parse_cell(name, &text)?.map(|value| (name.clone(), value)));
        }
        let columns = batch.schema_ref().fields().iter().zip(batch.columns());
        let has_cell = |name: &str| {
            (columns.clone()).any(|(field, column)| {
                field.name().eq_ignore_ascii_case(name) && column.is_valid(index)
            })
        };
        let may_be_edge = self.layout.is_none()
            && !has_cell(&self.id_key)
            && has_cell("source")
            && has_cell("target")
            && (!self.edge_needs_label_cell || has_cell("label"));
        for (field, column) in columns.clone().filter(|(field, _)| !self.is_skipped(field)) {
            let value = (self.convert_cell(field, column, index, batch.schema_ref(), may_be_edge))
                .with_context(|| format!("column {:?}", field.name()))?;
            if !value.is_null() {
                fields.insert(field.name().clone(), value);
            }
        }
        match &self.layout {
            Some(layout) => {
                for (name, cell) in &self.partition_cells {
                    fields.entry(name).or_insert_with(|| cell.clone());
                }
                layout
                    .restore_operation(fields, batch.schema_ref(), &self.null_partition_keys)
                    .map(Record::Operation)
            }
            None if self.generates_ids => {
                let id_fields = columns
                    .map(|(field, column)| {
                        (field.name().clone(), convert_id_cell(field, column, index))
                    })
                    .filter(|(_, value)| !value.is_null());
                Ok(Record::Converted { fields, id_fields: id_fields.collect() })
            }
            None => Ok(Record::Flat(fields)),
        }
    }

    /// A row's declared vector goes straight to base64.
    fn convert_cell(
        &self,
        field: &Field,
        column: &dyn Array,
        index: usize,
        table: &arrow_schema::Schema,
        may_be_edge: bool,
    ) -> Result<Value> {
        let mut column_type = self.column_types.get(field.name()).copied();
        if column_type.take_if(|column_type| *column_type == ColumnType::Vector).is_some()
            && !may_be_edge
            && column.is_valid(index)
            && let Some((_, elements)) = get_list(column, index)
        {
            return encode_elements(&elements);
        }
        let converter = ColumnConverter { name: field.name(), column_type, is_for_id: false };
        let value = converter.convert_value(field, column, index)?;
        match (&self.layout, column_type) {
            (Some(layout), None) => layout.restore_cell(field, value, table),
            _ => Ok(value),
        }
    }
}

fn encode_elements(elements: &dyn Array) -> Result<Value> {
    let numbers = arrow_cast::cast(elements, &DataType::Float32)
        .context("the vector is not a list of numbers")?;
    ensure!(numbers.null_count() == 0, "an element of the vector is null or not a number");
    Ok(encode_vector(numbers.as_primitive::<Float32Type>().values(), VectorEncoding::Base64))
}

/// Converts a cell for a generated id. One that needs `--column-type` counts as its text.
fn convert_id_cell(field: &Field, column: &dyn Array, index: usize) -> Value {
    if column.is_valid(index)
        && let Some((element_field, elements)) = get_list(column, index)
        && element_field.data_type().is_floating()
        && let Ok(vector) = encode_elements(&elements)
    {
        return vector;
    }
    let convert_value = |column_type| {
        let converter = ColumnConverter { name: field.name(), column_type, is_for_id: true };
        converter.convert_value(field, column, index).ok()
    };
    [None, Some(ColumnType::String), Some(ColumnType::Hex)]
        .into_iter()
        .find_map(convert_value)
        .unwrap_or_default()
}
