//! Reads rows and vectors by ordinal.

use std::sync::Arc;

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader};
use lantern_index::prefetch::prefetch_prefix;
use lantern_scheduler::{
    Counter, MemoryAccount, Reservation, attach_guard, yield_after_steps, yield_if_due,
};
use lantern_threshold::Threshold;

use super::directory::{RowDirectory, RowEntry};
use super::groups::RowGroup;
use super::{StoredRow, version_1};
use crate::table::MIN_TRACKED_READ_BYTES;
use crate::{BlockAddress, PartData, Row, Run, RunError, SectionId, TenantSchema, VectorField};

/// A block holds all vector fields of its rows, so a read of one field holds at most this much.
const MAX_VECTOR_READ_BYTES: Threshold = Threshold::new(16 << 20, 1..=128);
/// About 0.3 ms of decompression for typical rows.
const ROWS_PER_YIELD: usize = 64;
const MAX_PREFETCHED_BLOCK_COUNT: usize = 16;
/// A larger batch is usually a scan, whose entries are adjacent.
const MAX_PREFETCHED_ENTRY_COUNT: usize = 128;

impl PartData {
    /// Returns each row in `ordinals`, which may be in any order, without its dropped fields.
    /// The rows have at least their vectors of `vector_fields`, which take no further read.
    #[lantern_runtime::boxed_future]
    pub async fn get_rows(
        &self,
        schema: &TenantSchema,
        ordinals: &[u32],
        vector_fields: &[VectorField],
        options: ReadOptions,
    ) -> Result<Vec<Arc<Row>>, RunError> {
        Counter::Rows.add_count(ordinals.len());
        let run = match self {
            _ if ordinals.is_empty() => return Ok(Vec::new()),
            Self::Memory(part) => {
                return ordinals.iter().map(|&ordinal| part.get_row(ordinal).cloned()).collect();
            }
            Self::Run(run) => run,
        };
        let (stored_rows, block_reservation) =
            read_stored_rows(run, ordinals, vector_fields, options).await?;
        let decoder = RowDecoder::new(self, run, schema, vector_fields);
        decoder.decode_rows(ordinals, stored_rows, block_reservation).await
    }

    /// Like [`Self::get_rows`], but leaves the rows compressed if they are small and unchanged.
    #[lantern_runtime::boxed_future]
    pub async fn get_lazy_rows(
        &self,
        schema: &TenantSchema,
        ordinals: &[u32],
        vector_fields: &[VectorField],
        options: ReadOptions,
    ) -> Result<Vec<LazyRow>, RunError> {
        Counter::Rows.add_count(ordinals.len());
        let wrap_row = |row| LazyRow(RowForm::Decoded(row));
        let run = match self {
            Self::Memory(part) => {
                let get_row = |&ordinal: &u32| part.get_row(ordinal).cloned().map(wrap_row);
                return ordinals.iter().map(get_row).collect();
            }
            Self::Run(run) => run,
        };
        let (stored_rows, block_reservation) =
            read_stored_rows(run, ordinals, vector_fields, options).await?;
        let decoder = RowDecoder::new(self, run, schema, vector_fields);
        let byte_count =
            block_reservation.get_bytes() as usize + count_decompressed_bytes(&stored_rows);
        if MIN_TRACKED_READ_BYTES.is_reached_by(byte_count)
            || ordinals.iter().any(|&ordinal| decoder.changes_row(ordinal))
        {
            let rows = decoder.decode_rows(ordinals, stored_rows, block_reservation).await?;
            return Ok(rows.into_iter().map(wrap_row).collect());
        }
        Ok(stored_rows.into_iter().map(|row| LazyRow(RowForm::Stored(row.into()))).collect())
    }

    /// Returns `row`, which is from this part, with at least its vectors of `vector_fields`.
    pub fn decode_lazy_row(
        &self,
        row: LazyRow,
        vector_fields: &[VectorField],
    ) -> Result<Arc<Row>, RunError> {
        match row.0 {
            RowForm::Decoded(row) => Ok(row),
            RowForm::Stored(row) => {
                lantern_threshold::record_steps(row.fields.length / 64);
                let row = Arc::unwrap_or_clone(row).decompress_row(&[], vector_fields);
                row.map(Arc::new).map_err(|cause| self.report_row_corruption(cause))
            }
        }
    }

    /// Returns the vector of `row`, which is from this part and was read with `field`.
    pub fn decode_lazy_vector(
        &self,
        row: &LazyRow,
        field: &VectorField,
    ) -> Result<Option<Bytes>, RunError> {
        match &row.0 {
            RowForm::Decoded(row) => Ok(row.get_vector(field.id).cloned()),
            RowForm::Stored(row) => {
                row.decompress_vector(field).map_err(|cause| self.report_row_corruption(cause))
            }
        }
    }

    fn report_row_corruption(&self, cause: DecodeError) -> RunError {
        match self {
            Self::Memory(_) => RunError::from_memory_corruption(cause),
            Self::Run(run) => run.report_corruption(cause),
        }
    }
}

/// A row that has been read, but perhaps not decompressed. A search returns about half of the rows that
/// it reads, and needs only the vectors of the others. Clones are cheap.
#[derive(Clone)]
pub struct LazyRow(RowForm);

#[derive(Clone)]
enum RowForm {
    Decoded(Arc<Row>),
    /// Nothing has changed the row since its run was built.
    Stored(Arc<StoredRow>),
}

impl LazyRow {
    /// Returns whether the row has a vector of `field`, and that has been read.
    pub fn has_vector(&self, field: &VectorField) -> bool {
        match &self.0 {
            RowForm::Decoded(row) => row.get_vector(field.id).is_some(),
            RowForm::Stored(row) => row.vectors.iter().any(|(id, _)| *id == field.id),
        }
    }

    /// Returns the size of the id, the fields and the vectors without compression.
    pub fn get_byte_count(&self) -> usize {
        match &self.0 {
            RowForm::Decoded(row) => row.get_byte_count(),
            RowForm::Stored(row) => row.count_logical_bytes(),
        }
    }
}

fn count_decompressed_bytes(rows: &[StoredRow]) -> usize {
    let count_row_bytes = |row: &StoredRow| -> usize {
        let values = row.vectors.iter().map(|(_, vector)| vector).chain([&row.fields]);
        values.filter(|value| value.is_compressed()).map(|value| value.length).sum()
    };
    rows.iter().map(count_row_bytes).sum()
}

/// Applies to the stored rows of a run what has changed since it was built.
pub(super) struct RowDecoder<'a> {
    run: &'a Run,
    vector_fields: &'a [VectorField],
    dropped_names: Vec<&'a str>,
    derived_fields: Vec<(&'a String, &'a VectorField)>,
    converted_names: Vec<&'a str>,
}

impl<'a> RowDecoder<'a> {
    /// `run` is that of `part`.
    pub fn new(
        part: &PartData,
        run: &'a Run,
        schema: &'a TenantSchema,
        vector_fields: &'a [VectorField],
    ) -> Self {
        let generation = run.get_reference().drop_generation;
        let mut derived_fields = part.list_derived_vector_fields(schema);
        derived_fields.retain(|(_, field)| vector_fields.contains(field));
        let dropped_names = schema.get_fields_dropped_after(generation);
        let converted_names = schema.get_fields_converted_after(generation);
        Self { run, vector_fields, dropped_names, derived_fields, converted_names }
    }

    fn converts_vectors(&self) -> bool {
        !self.derived_fields.is_empty() || !self.converted_names.is_empty()
    }

    pub fn changes_row(&self, ordinal: u32) -> bool {
        !self.dropped_names.is_empty()
            || self.converts_vectors()
            || self.run.get_overlay().contains_row(ordinal)
    }

    /// Decodes the `stored_rows` at `ordinals`. `block_reservation` covers their blocks.
    async fn decode_rows(
        &self,
        ordinals: &[u32],
        stored_rows: Vec<StoredRow>,
        block_reservation: Reservation,
    ) -> Result<Vec<Arc<Row>>, RunError> {
        let byte_count = count_decompressed_bytes(&stored_rows);
        let mut reservations = None;
        if MIN_TRACKED_READ_BYTES.is_reached_by(block_reservation.get_bytes() as usize + byte_count)
        {
            let reservation = (MemoryAccount::get_current().reserve_bytes(byte_count))
                .map_err(|error| RunError::MemoryRefused(error.into()))?;
            reservations = Some(Arc::new([reservation, block_reservation]));
        }
        let mut rows = Vec::with_capacity(ordinals.len());
        for (stored_row, &ordinal) in stored_rows.into_iter().zip(ordinals) {
            let mut row = self.decode_row(ordinal, stored_row)?;
            if let Some(reservations) = &reservations {
                row.fields = attach_guard(row.fields, reservations.clone());
            }
            lantern_threshold::record_steps(row.fields.len() / 64);
            rows.push(Arc::new(row));
            match rows.len() % ROWS_PER_YIELD {
                0 => yield_if_due().await,
                _ => yield_after_steps().await,
            }
        }
        Ok(rows)
    }

    pub fn decode_row(&self, ordinal: u32, stored_row: StoredRow) -> Result<Row, RunError> {
        (stored_row.decompress_row(&self.dropped_names, self.vector_fields))
            .and_then(|row| self.run.get_overlay().patch_row(ordinal, row))
            .and_then(|row| match self.converts_vectors() {
                true => row.convert_vectors(&self.derived_fields, &self.converted_names),
                false => Ok(row),
            })
            .map_err(|cause| self.run.report_corruption(cause))
    }
}

/// Returns each row in `ordinals` with at least its vectors of `vector_fields`, and the reservation
/// for the blocks.
pub(crate) async fn read_stored_rows(
    run: &Run,
    ordinals: &[u32],
    vector_fields: &[VectorField],
    options: ReadOptions,
) -> Result<(Vec<StoredRow>, Reservation), RunError> {
    if run.get_reference().get_version() == 1 {
        let rows = Box::pin(version_1::read_rows(run, ordinals, vector_fields, options)).await?;
        return Ok((rows, Reservation::default()));
    }
    let entries = find_entries(run, ordinals, options).await?;
    let columns = if vector_fields.is_empty() { &[FIELDS][..] } else { &[VECTORS, FIELDS] };
    read_columns(run, &entries, columns, options).await
}

/// Returns the vector of each row in `ordinals` of a run of version 2.
pub(crate) async fn read_vectors(
    run: &Run,
    field: &VectorField,
    ordinals: &[u32],
    caches_fields: bool,
    options: ReadOptions,
) -> Result<Vec<Option<Bytes>>, RunError> {
    let entries = find_entries(run, ordinals, options).await?;
    let columns = if caches_fields { &[VECTORS, FIELDS][..] } else { &[VECTORS] };
    let row_sizes = entries.iter().map(|RowEntry { group, .. }| {
        let blocks = columns.iter().filter_map(|column| (column.get_address)(group));
        blocks.map(|block| block.length as usize).sum::<usize>() / group.row_count as usize
    });
    let row_bytes = row_sizes.fold(1, usize::max);
    let window_size =
        MAX_VECTOR_READ_BYTES.get_limit_for(ordinals.len() * row_bytes).div_ceil(row_bytes);
    let has_several_windows = ordinals.len() > window_size;
    let mut vectors = Vec::with_capacity(ordinals.len());
    for entries in entries.chunks(window_size) {
        for row in read_columns(run, entries, columns, options).await?.0 {
            let vector = row.decompress_vector(field).map_err(|cause| run.report_corruption(cause));
            vectors.push(match vector? {
                // A slice would keep its block alive.
                Some(vector) if has_several_windows => Some(Bytes::copy_from_slice(&vector)),
                vector => vector,
            });
        }
    }
    Ok(vectors)
}

pub(crate) async fn load_directory(
    run: &Run,
    options: ReadOptions,
) -> Result<Arc<RowDirectory>, RunError> {
    let directory = run.get_section::<RowDirectory>(SectionId::Rows, options).await?;
    let file_count = 1 + run.get_reference().row_files.len();
    match (directory.row_count, directory.files.len()) == (run.get_row_count(), file_count) {
        true => Ok(directory),
        false => Err(run
            .report_corruption(DecodeError("row directory has the wrong row count or file count"))),
    }
}

/// Returns the entry of each of `ordinals`.
pub(super) async fn find_entries(
    run: &Run,
    ordinals: &[u32],
    options: ReadOptions,
) -> Result<Vec<RowEntry>, RunError> {
    let directory = load_directory(run, options).await?;
    if (2..=MAX_PREFETCHED_ENTRY_COUNT).contains(&ordinals.len()) {
        directory.prefetch_entries(ordinals);
    }
    let mut cursor = directory.create_cursor();
    let entries: Result<_, _> =
        ordinals.iter().map(|&ordinal| cursor.find_entry(ordinal)).collect();
    entries.map_err(|cause| run.report_corruption(cause))
}

/// One of the two blocks of a group.
struct Column {
    get_address: fn(&RowGroup) -> Option<BlockAddress>,
    decode_entry: fn(&mut StoredRow, &mut Reader, &Bytes, u32) -> Result<(), DecodeError>,
}

const VECTORS: Column =
    Column { get_address: RowGroup::get_vectors_address, decode_entry: StoredRow::decode_vectors };
const FIELDS: Column = Column {
    get_address: |group| Some(group.get_fields_address()),
    decode_entry: StoredRow::decode_fields,
};

/// Reads `columns` of the rows at `entries` in one round trip.
async fn read_columns(
    run: &Run,
    entries: &[RowEntry],
    columns: &[Column],
    options: ReadOptions,
) -> Result<(Vec<StoredRow>, Reservation), RunError> {
    let mut addresses = Vec::with_capacity(columns.len() * entries.len());
    for entry in entries {
        addresses.extend(columns.iter().filter_map(|column| (column.get_address)(&entry.group)));
    }
    addresses.sort_unstable();
    addresses.dedup();
    let (blocks, reservation) = run.read_reserved_blocks(&addresses, options).await?;
    blocks.iter().take(MAX_PREFETCHED_BLOCK_COUNT).for_each(|block| prefetch_prefix(block));
    let mut rows: Vec<_> = entries.iter().map(|_| StoredRow::default()).collect();
    for column in columns {
        // `reader` is at the entry `next_index` of `blocks[block_index]`.
        let (mut reader, mut block_index, mut next_index) = (Reader::new(&[]), 0, u32::MAX);
        for (row, entry) in rows.iter_mut().zip(entries) {
            let Some(address) = (column.get_address)(&entry.group) else { continue };
            if next_index > entry.entry_index || addresses[block_index] != address {
                block_index = addresses.partition_point(|other| *other < address);
                (reader, next_index) = (Reader::new(&blocks[block_index]), 0);
            }
            (column.decode_entry)(
                row,
                &mut reader,
                &blocks[block_index],
                entry.entry_index - next_index,
            )
            .map_err(|cause| run.report_corruption(cause))?;
            next_index = entry.entry_index + 1;
        }
    }
    Ok((rows, reservation))
}
