//! Parquet files. A null is a missing field.

use std::{fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use arrow_array::{Array, RecordBatch, cast::AsArray, types::Float32Type};
use arrow_schema::{DataType, Field};
use lantern_api::{Fields, Schema, VectorEncoding, encode_vector};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::{
    Chunk, ChunkSink, Location, MAX_CHUNK_BYTES, MAX_CHUNK_RECORD_COUNT, ParsedRecords, Record,
};

const READ_ROW_COUNT: usize = 1024;

pub(super) fn read_chunks(path: &Path, schema: &Schema, sink: ChunkSink) -> Result<()> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?;
    let total_row_count = builder.metadata().file_metadata().num_rows();
    let is_vector_column = |field: &Arc<Field>| {
        schema.vectors.contains_key(field.name()) && field.data_type().is_nested()
    };
    let vector_columns: Arc<[bool]> =
        builder.schema().fields().iter().map(is_vector_column).collect();
    let mut read_row_count = 0;
    for batch in builder.with_batch_size(READ_ROW_COUNT).build()? {
        let batch = batch?;
        let row_bytes = batch.get_array_memory_size() / batch.num_rows().max(1);
        let chunk_row_count = (MAX_CHUNK_BYTES / row_bytes.max(1)).clamp(1, MAX_CHUNK_RECORD_COUNT);
        for offset in (0..batch.num_rows()).step_by(chunk_row_count) {
            let rows = batch.slice(offset, chunk_row_count.min(batch.num_rows() - offset));
            let (first_row, vector_columns) = (read_row_count + 1, vector_columns.clone());
            read_row_count += rows.num_rows() as u64;
            sink(Chunk {
                progress: read_row_count as f64 / total_row_count as f64,
                parse_records: Box::new(move || parse_rows(&rows, &vector_columns, first_row)),
            })?;
        }
    }
    Ok(())
}

fn parse_rows(batch: &RecordBatch, vector_columns: &[bool], first_row: u64) -> ParsedRecords {
    let records: Vec<Result<Record>> = match convert_batch(batch, vector_columns) {
        Ok(rows) => rows.into_iter().map(|row| row.map(Record::Flat)).collect(),
        Err(error) => (0..batch.num_rows()).map(|_| Err(anyhow!("{error:#}"))).collect(),
    };
    (first_row..).map(Location::Row).zip(records).collect()
}

/// Vector columns go straight to base64; the others take Arrow's conversion to JSON.
fn convert_batch(batch: &RecordBatch, vector_columns: &[bool]) -> Result<Vec<Result<Fields>>> {
    let (vector_indexes, other_indexes): (Vec<usize>, Vec<usize>) =
        (0..batch.num_columns()).partition(|&index| vector_columns[index]);
    let mut writer = arrow_json::ArrayWriter::new(Vec::new());
    writer.write(&batch.project(&other_indexes)?)?;
    writer.finish()?;
    let rows: Vec<Fields> = serde_json::from_slice(&writer.into_inner())?;
    let mut rows: Vec<Result<Fields>> = rows.into_iter().map(Ok).collect();
    ensure!(rows.len() == batch.num_rows(), "the file has no columns besides its vectors");

    let list_type = DataType::new_list(DataType::Float32, true);
    for index in vector_indexes {
        let name = batch.schema_ref().field(index).name();
        let column = arrow_cast::cast(batch.column(index), &list_type)
            .with_context(|| format!("column {name:?} is not a list of numbers"))?;
        for (row, vector) in rows.iter_mut().zip(column.as_list::<i32>().iter()) {
            let (Ok(fields), Some(vector)) = (&mut *row, vector) else { continue };
            if vector.null_count() > 0 {
                *row = Err(anyhow!("the vector in column {name:?} has a null element"));
                continue;
            }
            let numbers = vector.as_primitive::<Float32Type>().values();
            fields.insert(name.clone(), encode_vector(numbers, VectorEncoding::Base64));
        }
    }
    Ok(rows)
}
