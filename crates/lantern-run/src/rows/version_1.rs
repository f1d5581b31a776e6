//! The rows of Lantern 0.1: a table from id to `version:varint fields`, without the vectors.

use futures::future::{try_join, try_join_all};
use lantern_api::Position;
use lantern_cache::ReadOptions;
use lantern_index::codec::{Reader, decode_utf8};

use super::StoredRow;
use crate::table::TableReader;
use crate::{Row, RowVectors, Run, RunError, SectionId, VectorField, vector};

pub(super) async fn open_table(
    run: &Run,
    options: ReadOptions,
) -> Result<TableReader<'_>, RunError> {
    TableReader::open(run, SectionId::Rows, run.get_row_count(), options).await
}

pub(super) async fn read_rows(
    run: &Run,
    ordinals: &[u32],
    vector_fields: &[VectorField],
    options: ReadOptions,
) -> Result<Vec<StoredRow>, RunError> {
    let read_fields = async {
        let mut rows = Vec::with_capacity(ordinals.len());
        (open_table(run, options).await?)
            .visit_ordinals(ordinals, |index, entry| {
                let mut reader = Reader::new(entry.value);
                let (id, version) = (decode_utf8(entry.key)?, Position(reader.read_varint()?));
                let fields = entry.block.slice_ref(reader.get_remaining());
                rows.push((index, Row::new(id, version, fields, RowVectors::new())));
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
    let (mut rows, columns) = try_join(read_fields, try_join_all(vector_reads)).await?;
    for (field, column) in vector_fields.iter().zip(columns) {
        for ((_, row), vector) in rows.iter_mut().zip(column) {
            row.vectors.extend(vector.map(|vector| (field.id, vector)));
        }
    }
    Ok(rows.iter().map(|(_, row)| StoredRow::new(row)).collect())
}
