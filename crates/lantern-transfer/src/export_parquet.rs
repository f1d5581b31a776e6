//! Conversion of an export from JSON Lines to Parquet. A first pass finds the column types.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::File,
    io::{BufRead, BufReader, Seek, Write},
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use arrow_array::{
    ArrayRef, RecordBatch, StringArray,
    builder::{Float32Builder, ListBuilder},
};
use arrow_schema::{DataType, Field, FieldRef, SchemaRef, extension::Json};
use lantern_api::{Fields, Operation, Schema, decode_vector};
use parquet::{
    arrow::ArrowWriter,
    basic::Compression,
    file::{metadata::KeyValue, properties::WriterProperties},
};
use serde_json::Value;

use crate::{
    batch::EDGE_KEYS,
    export::ExportHeader,
    parquet_layout::{ExportLayout, LARGE_INTEGER_TYPE, OVERFLOW_COLUMN, is_large_integer},
};

/// Fields beyond this count are written to the overflow column.
const MAX_COLUMN_COUNT: usize = 1000;
const BATCH_BYTES: usize = 4 << 20;
const BATCH_ROW_COUNT: usize = 4096;
const ROW_GROUP_BYTES: usize = 64 << 20;

/// Writes the export in `input`, which is in JSON Lines, to `output` as Parquet.
pub(crate) fn convert_to_parquet(input: &File, output: impl Write + Send) -> Result<()> {
    let (header, operations) = read_export(input)?;
    let (layout, schema) = plan_columns(header, operations)?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(output, schema.clone(), Some(properties))?;
    // Some readers take the metadata from the embedded Arrow schema, and others from the footer.
    for (key, value) in schema.metadata().iter() {
        writer.append_key_value_metadata(KeyValue::new(key.clone(), value.clone()));
    }
    let columns: HashMap<&str, &Field> =
        schema.fields().iter().map(|field| (field.name().as_str(), field.as_ref())).collect();
    let (mut rows, mut batch_bytes) = (Vec::new(), 0);
    let mut operations = read_export(input)?.1.peekable();
    while let Some((operation, byte_count)) = operations.next().transpose()? {
        rows.push(flatten_operation(operation, &layout, &columns)?);
        batch_bytes += byte_count;
        if batch_bytes >= BATCH_BYTES
            || rows.len() >= BATCH_ROW_COUNT
            || operations.peek().is_none()
        {
            writer.write(&build_batch(&schema, &std::mem::take(&mut rows))?)?;
            batch_bytes = 0;
            if writer.in_progress_size() >= ROW_GROUP_BYTES {
                writer.flush()?;
            }
        }
    }
    writer.close()?;
    Ok(())
}

/// Returns the header, and each operation with the size of its line.
fn read_export(
    mut file: &File,
) -> Result<(ExportHeader, impl Iterator<Item = Result<(Operation, usize)>>)> {
    file.rewind()?;
    let mut lines = BufReader::with_capacity(1 << 20, file).lines().peekable();
    let header = serde_json::from_str(&lines.next().context("the export is empty")??)?;
    // The last line is the trailer.
    let lines = std::iter::from_fn(move || {
        lines.next().filter(|line| line.is_err() || lines.peek().is_some())
    });
    let parse_line = |line: String| Ok((serde_json::from_str(&line)?, line.len()));
    Ok((header, lines.map(move |line| parse_line(line?))))
}

fn plan_columns(
    header: ExportHeader,
    operations: impl Iterator<Item = Result<(Operation, usize)>>,
) -> Result<(ExportLayout, SchemaRef)> {
    let Schema { vectors, text, .. } = &header.schema;
    // `None` stands for a JSON column.
    let mut column_types: BTreeMap<String, Option<DataType>> = (text.keys())
        .map(|name| (name.clone(), Some(DataType::Utf8)))
        .chain(
            vectors
                .keys()
                .map(|name| (name.clone(), Some(DataType::new_list(DataType::Float32, true)))),
        )
        .collect();
    let mut has_edges = false;
    for operation in operations {
        let (keys, fields) = split_operation(operation?.0)?;
        has_edges |= keys.len() == EDGE_KEYS.len();
        for (name, value) in fields.into_iter().filter(|(name, _)| !vectors.contains_key(name)) {
            if column_types.len() < MAX_COLUMN_COUNT || column_types.contains_key(&name) {
                let column_type = column_types.entry(name).or_insert(Some(DataType::Null));
                *column_type =
                    column_type.take().and_then(|data_type| widen_type(data_type, &value));
            }
        }
    }

    // SQL engines ignore the letter case of column names.
    let find_unused_name = |name: &str| {
        let mut name = name.to_owned();
        while column_types.keys().any(|field_name| field_name.eq_ignore_ascii_case(&name)) {
            name.insert(0, '_');
        }
        name
    };
    let mut layout = ExportLayout {
        id_column: find_unused_name("id"),
        edge_columns: EDGE_KEYS.map(find_unused_name),
        overflow_column: find_unused_name(OVERFLOW_COLUMN),
        field_columns: BTreeMap::new(),
        boolean_columns: BTreeSet::new(),
        large_integer_columns: Some(BTreeSet::new()),
        rounded_columns: Some(BTreeSet::new()),
        is_rewritten: false,
        header,
    };
    let fields = (std::iter::once(&layout.id_column)
        .chain(layout.edge_columns.iter().filter(|_| has_edges)))
    .map(|name| (name.clone(), Some(DataType::Utf8)))
    .chain(column_types)
    .chain([(layout.overflow_column.clone(), None)])
    .map(|(name, data_type)| match data_type {
        Some(data_type) => Field::new(name, data_type, true),
        None => Field::new(name, DataType::Utf8, true).with_extension_type(Json::default()),
    });
    let columns = fields.collect();
    layout.record_field_columns(&columns);
    let schema = arrow_schema::Schema::new_with_metadata(columns, layout.encode_metadata()?);
    Ok((layout, Arc::new(schema)))
}

/// Returns the type that holds `value` and the values of `data_type`, or `None` if only JSON does.
fn widen_type(data_type: DataType, value: &Value) -> Option<DataType> {
    use DataType::{Boolean, Float64, Int64, List, Null, Utf8};
    let widen_list = |element_type, elements: &[Value]| {
        Some(DataType::new_list(elements.iter().try_fold(element_type, widen_type)?, true))
    };
    match (data_type, value) {
        (data_type, Value::Null) => Some(data_type),
        (Null | Boolean, Value::Bool(_)) => Some(Boolean),
        (Null | Utf8, Value::String(_)) => Some(Utf8),
        (Null | Int64 | LARGE_INTEGER_TYPE, Value::Number(number)) if is_large_integer(number) => {
            Some(LARGE_INTEGER_TYPE)
        }
        (LARGE_INTEGER_TYPE, Value::Number(number)) if number.is_i64() => Some(LARGE_INTEGER_TYPE),
        (Null | Int64, Value::Number(number)) if number.is_i64() => Some(Int64),
        (Null | Int64 | Float64, Value::Number(number)) if !is_large_integer(number) => {
            Some(Float64)
        }
        // Readers limit the depth of a schema to less than that of a JSON value.
        (_, Value::Array(elements)) if elements.iter().any(Value::is_array) => None,
        (Null, Value::Array(elements)) => widen_list(Null, elements),
        (List(field), Value::Array(elements)) => widen_list(field.data_type().clone(), elements),
        _ => None,
    }
}

fn is_vector_column(field: &Field) -> bool {
    matches!(field.data_type(), DataType::List(element) if *element.data_type() == DataType::Float32)
}

/// Returns whether a column of `data_type` would turn an integer in `value` into a float.
fn converts_integer(data_type: &DataType, value: &Value) -> bool {
    match (data_type, value) {
        (DataType::Float64, Value::Number(number)) => !number.is_f64(),
        (DataType::List(field), Value::Array(elements)) => {
            elements.iter().any(|element| converts_integer(field.data_type(), element))
        }
        _ => false,
    }
}

fn split_operation(operation: Operation) -> Result<(Vec<String>, Fields)> {
    match operation {
        Operation::Upsert(row) => Ok((vec![row.id], row.fields)),
        Operation::UpsertEdge(edge) => {
            Ok((vec![edge.source, edge.label, edge.target], edge.fields))
        }
        _ => bail!("an export holds only `upsert` and `upsert_edge` operations"),
    }
}

/// Returns the cells of `operation` by column name.
fn flatten_operation(
    operation: Operation,
    layout: &ExportLayout,
    columns: &HashMap<&str, &Field>,
) -> Result<Fields> {
    let (keys, fields) = split_operation(operation)?;
    let is_edge = keys.len() == EDGE_KEYS.len();
    let key_columns =
        if is_edge { &layout.edge_columns } else { std::slice::from_ref(&layout.id_column) };
    let mut cells: Fields =
        key_columns.iter().cloned().zip(keys.into_iter().map(Value::from)).collect();
    let mut overflow = Fields::new();
    for (name, value) in fields {
        let is_reserved = layout.is_reserved_column(&name);
        // The schema does not apply to an edge's field that has the name of a vector.
        let column = (columns.get(name.as_str())).filter(|column| {
            !(is_reserved || value.is_null() || (is_edge && is_vector_column(column)))
        });
        if column.is_none_or(|column| converts_integer(column.data_type(), &value)) {
            overflow.insert(name.clone(), value.clone());
        }
        if column.is_some() {
            cells.insert(name, value);
        }
    }
    if !overflow.is_empty() {
        cells.insert(layout.overflow_column.clone(), overflow.into());
    }
    Ok(cells)
}

fn build_batch(schema: &SchemaRef, rows: &[Fields]) -> Result<RecordBatch> {
    let columns = schema.fields().iter().map(|field| build_column(field, rows));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
}

fn build_column(field: &FieldRef, rows: &[Fields]) -> Result<ArrayRef> {
    let values: Vec<Option<&Value>> = rows.iter().map(|row| row.get(field.name())).collect();
    if field.extension_type_name().is_some() {
        let texts = values.iter().map(|value| value.map(Value::to_string));
        return Ok(Arc::new(texts.collect::<StringArray>()));
    }
    if is_vector_column(field) {
        let mut builder = ListBuilder::new(Float32Builder::new());
        for value in values {
            if let Some(value) = value {
                builder.values().append_slice(&decode_vector(field.name(), value)?);
            }
            builder.append(value.is_some());
        }
        return Ok(Arc::new(builder.finish()));
    }
    let mut decoder = arrow_json::ReaderBuilder::new_with_field(field.clone()).build_decoder()?;
    decoder.serialize(&values)?;
    Ok(decoder.flush()?.context("the batch has no rows")?.column(0).clone())
}
