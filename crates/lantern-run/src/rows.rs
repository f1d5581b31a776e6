//! The row table: id to `version:varint fields`, read by ordinal.

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use lantern_api::Position;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader, decode_utf8, write_varint};

use crate::row::remove_fields;
use crate::table::{Entry, TableScan, TableWriter};
use crate::{
    BuildContext, PartData, Row, RowVectors, RunError, RunWriter, SectionId, TenantSchema,
    VectorField, vector,
};

impl PartData {
    /// Returns each row in `ordinals`, which may be in any order, without its dropped fields.
    /// The rows have at least their vectors of `vector_fields`, read in the same round trip.
    pub async fn get_rows(
        &self,
        schema: &TenantSchema,
        ordinals: &[u32],
        vector_fields: &[VectorField],
        options: ReadOptions,
    ) -> Result<Vec<Arc<Row>>, RunError> {
        let run = match self {
            _ if ordinals.is_empty() => return Ok(Vec::new()),
            Self::Memory(part) => {
                return ordinals.iter().map(|&ordinal| part.get_row(ordinal).cloned()).collect();
            }
            Self::Run(run) => run,
        };
        let read_rows = async {
            let masked_fields = self.get_masked_fields(schema);
            let mut rows = Vec::with_capacity(ordinals.len());
            let table = self.open_table(SectionId::Rows, options).await?;
            table
                .visit_ordinals(ordinals, |index, entry| {
                    rows.push((index, decode_row(&entry, &masked_fields)?));
                    Ok(())
                })
                .await?;
            rows.sort_unstable_by_key(|(index, _)| *index);
            Ok(rows)
        };
        let mut vector_reads = Vec::new();
        for field in vector_fields {
            vector_reads.push(vector::read_vectors(run, field, ordinals, options));
        }
        let (mut rows, columns) = try_join(read_rows, try_join_all(vector_reads)).await?;
        for (field, column) in vector_fields.iter().zip(columns) {
            for ((_, row), vector) in rows.iter_mut().zip(column) {
                row.vectors.extend(vector.map(|vector| (field.id, vector)));
            }
        }
        Ok(rows.into_iter().map(|(_, row)| Arc::new(row)).collect())
    }
}

fn decode_row(entry: &Entry, masked_fields: &[&str]) -> Result<Row, DecodeError> {
    let mut reader = Reader::new(entry.value);
    let version = Position(reader.read_varint()?);
    let fields = remove_fields(reader.get_remaining(), masked_fields)?
        .unwrap_or_else(|| entry.block.slice_ref(reader.get_remaining()));
    Ok(Row::new(decode_utf8(entry.key)?, version, fields, RowVectors::new()))
}

/// Returns the size of the row's id and fields.
async fn write_row(
    row: &Row,
    buffer: &mut Vec<u8>,
    table: &mut TableWriter<'_>,
) -> Result<usize, RunError> {
    buffer.clear();
    write_varint(buffer, row.version.0);
    buffer.extend_from_slice(&row.fields);
    table.add_entry(row.id.as_bytes(), buffer).await?;
    Ok(row.id.len() + row.fields.len())
}

enum RowInput<'a> {
    Memory(&'a crate::MemoryPart),
    Run { scan: TableScan<'a>, masked_fields: Vec<&'a str> },
}

async fn open_input<'a>(
    context: &'a BuildContext<'a>,
    input_index: usize,
) -> Result<RowInput<'a>, RunError> {
    Ok(match &context.inputs[input_index].data {
        PartData::Memory(part) => RowInput::Memory(part),
        data => {
            let table = data.open_table(SectionId::Rows, context.read_options).await?;
            let masked_fields = context.get_masked_fields(input_index);
            RowInput::Run { scan: TableScan::start_full(table).await?, masked_fields }
        }
    })
}

/// Writes the section, and returns the total size of the ids and fields.
pub(crate) async fn build_section(
    context: &BuildContext<'_>,
    writer: &mut RunWriter,
) -> Result<u64, RunError> {
    let mut inputs =
        try_join_all((0..context.inputs.len()).map(|index| open_input(context, index))).await?;
    let mut table = TableWriter::new(SectionId::Rows, Some(writer));
    let (mut buffer, mut logical_bytes) = (Vec::new(), 0);
    for source in context.row_sources {
        logical_bytes += match &mut inputs[source.input_index as usize] {
            RowInput::Memory(part) => {
                write_row(part.get_row(source.ordinal)?, &mut buffer, &mut table).await?
            }
            RowInput::Run { scan, masked_fields } => {
                scan.seek_ordinal(source.ordinal).await?;
                let report = |cause| scan.table.report_corruption(cause);
                let entry =
                    scan.get_entry().ok_or_else(|| report(DecodeError("row is missing")))?;
                if masked_fields.is_empty() {
                    let mut reader = Reader::new(entry.value);
                    reader.read_varint().map_err(report)?;
                    table.add_entry(entry.key, entry.value).await?;
                    entry.key.len() + reader.get_remaining().len()
                } else {
                    let row = decode_row(&entry, masked_fields).map_err(report)?;
                    write_row(&row, &mut buffer, &mut table).await?
                }
            }
        };
    }
    table.finish_section().await?;
    Ok(logical_bytes as u64)
}
