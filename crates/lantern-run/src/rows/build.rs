//! Copies or references the live rows of a build's inputs, and passes their vectors to the vector
//! section.

use std::collections::VecDeque;

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_index::codec::write_varint;
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::directory::{FileRow, LocationEncoder, RowEntry};
use super::file_reuse::FilePlan;
use super::groups::RowGroup;
use super::read::{RowDecoder, find_entries, read_stored_rows};
use super::{StoredRow, version_1};
use crate::vector::IndexBuilder;
use crate::{BuildContext, BuildOptions, PartData, PartSummary, RunError, RunWriter, VectorField};

/// The stored bytes that one step reads from all inputs.
const BATCH_BYTES: Threshold = Threshold::new(8 << 20, 1024..=8192);
/// A batch reads from all row files of the inputs. It grows by [`BATCH_BYTES`] for this many files,
/// so that a read from the bucket gets about 256 KiB of each.
const FILES_PER_BATCH_UNIT: usize = 32;
const MAX_BATCH_UNIT_COUNT: usize = 4;
/// The memory of a row in a batch, besides its blocks.
const ROW_OVERHEAD_BYTES: usize = 256;
/// The memory of each vector of a row in a batch after the first, besides its components.
const VECTOR_OVERHEAD_BYTES: usize = 64;
/// The sizes of this many rows of an input are looked up at once.
const SIZE_LOOKUP_ROW_COUNT: Threshold = Threshold::new(1024, 1..=16);
/// The rows that are encoded, compressed and written together, which stay in the L2 cache meanwhile.
const STEP_ROW_COUNT: Threshold = Threshold::new(32, 1..=16);
/// Deciding whether to read this many rows takes about 0.1 ms.
const ROWS_PER_YIELD: usize = 4096;
/// A group of several rows has at most this size, since searches read scattered single rows.
const MAX_GROUP_BYTES: Threshold = Threshold::new(4 << 10, 32..=1024);
/// Bounds the entries that a read skips.
const MAX_GROUP_ROW_COUNT: Threshold = Threshold::new(64, 1..=8);

fn count_batch_units(input_file_count: usize) -> usize {
    (input_file_count / FILES_PER_BATCH_UNIT).clamp(1, MAX_BATCH_UNIT_COUNT)
}

/// Returns the memory that the two batches of a build take more because of its inputs' row files.
pub fn estimate_extra_batch_bytes(input_file_count: usize) -> u64 {
    (2 * (count_batch_units(input_file_count) - 1) * BATCH_BYTES.get_value()) as u64
}

struct RowInput<'a> {
    context: &'a BuildContext<'a>,
    index: usize,
    /// The stored sizes of the next rows to read, which end before `next_ordinal`.
    row_sizes: VecDeque<usize>,
    next_ordinal: u32,
    /// The rows of the current batch.
    ordinals: Vec<u32>,
}

impl RowInput<'_> {
    /// Looks up the next live rows for whose new ordinal `is_read` is true.
    async fn load_row_sizes(&mut self, is_read: &FixedBitSet) -> Result<(), RunError> {
        let (map, options) = (&self.context.row_maps[self.index], self.context.read_options);
        let ordinals: Vec<u32> = (self.next_ordinal..map.len() as u32)
            .filter(|&ordinal| is_read.contains(map[ordinal as usize] as usize))
            .take(SIZE_LOOKUP_ROW_COUNT.get_limit_for(map.len()))
            .collect();
        self.next_ordinal = ordinals.last().map_or(0, |ordinal| ordinal + 1);
        self.row_sizes = match &self.context.inputs[self.index].data {
            PartData::Memory(part) => {
                ordinals.iter().map(|&o| part.get_rows()[o as usize].get_byte_count()).collect()
            }
            PartData::Run(run) if run.get_reference().get_version() == 1 => {
                let table = version_1::open_table(run, options).await?;
                ordinals.iter().map(|&ordinal| table.estimate_entry_bytes(ordinal)).collect()
            }
            PartData::Run(run) => {
                let entries = find_entries(run, &ordinals, options).await?;
                entries.iter().map(RowEntry::estimate_stored_bytes).collect()
            }
        };
        Ok(())
    }

    /// Returns the rows of the current batch with their patches and without their dropped fields.
    async fn read_batch(&self, vector_fields: &[VectorField]) -> Result<Vec<StoredRow>, RunError> {
        let (data, schema) = (&self.context.inputs[self.index].data, self.context.schema);
        let run = match data {
            _ if self.ordinals.is_empty() => return Ok(Vec::new()),
            PartData::Memory(part) => {
                let derived_fields = data.list_derived_vector_fields(schema);
                let mut rows = Vec::with_capacity(self.ordinals.len());
                for &ordinal in &self.ordinals {
                    let row = part.get_row(ordinal)?;
                    if derived_fields.is_empty() {
                        rows.push(StoredRow::new(row));
                        continue;
                    }
                    let row = row.convert_vectors(&derived_fields, &[]);
                    rows.push(StoredRow::new(&row.map_err(RunError::from_memory_corruption)?));
                    yield_if_due().await;
                }
                return Ok(rows);
            }
            PartData::Run(run) => run,
        };
        let (mut rows, _) =
            read_stored_rows(run, &self.ordinals, vector_fields, self.context.read_options).await?;
        let decoder = RowDecoder::new(data, run, schema, vector_fields);
        for (stored_row, &ordinal) in rows.iter_mut().zip(&self.ordinals) {
            stored_row.vectors.retain(|(id, _)| vector_fields.iter().any(|field| field.id == *id));
            if decoder.changes_row(ordinal) {
                *stored_row =
                    StoredRow::new(&decoder.decode_row(ordinal, std::mem::take(stored_row))?);
                stored_row.compress_values(vector_fields);
                yield_if_due().await;
            }
        }
        Ok(rows)
    }
}

#[derive(Default)]
struct GroupWriter {
    header: Vec<u8>,
    previous_group: RowGroup,
    row_count: u32,
    fields_block: Vec<u8>,
    vectors_block: Vec<u8>,
}

impl GroupWriter {
    /// Returns the index of `row` among the written rows.
    async fn add_row(&mut self, row: &StoredRow, writer: &mut RunWriter) -> Result<u32, RunError> {
        let byte_count = self.fields_block.len() + self.vectors_block.len();
        if MAX_GROUP_BYTES.is_exceeded_by(byte_count + row.count_stored_bytes())
            || MAX_GROUP_ROW_COUNT.is_reached_by(self.row_count as usize)
        {
            self.write_group(writer).await?;
        }
        row.encode(&mut self.fields_block, &mut self.vectors_block);
        self.row_count += 1;
        Ok(self.previous_group.get_ordinals().end + self.row_count - 1)
    }

    async fn write_group(&mut self, writer: &mut RunWriter) -> Result<(), RunError> {
        let row_count = std::mem::take(&mut self.row_count);
        if row_count == 0 {
            return Ok(());
        }
        let mut vectors_length = 0;
        // A row without vectors takes one byte.
        if self.vectors_block.len() > row_count as usize {
            vectors_length = writer.write_row_block(&self.vectors_block).await?.length;
        }
        let fields = writer.write_row_block(&self.fields_block).await?;
        let group = RowGroup {
            offset: fields.offset - u64::from(vectors_length),
            first_ordinal: self.previous_group.get_ordinals().end,
            row_count,
            vectors_length,
            fields_length: fields.length,
        };
        group.encode(&self.previous_group, &mut self.header);
        self.previous_group = group;
        self.fields_block.clear();
        self.vectors_block.clear();
        Ok(())
    }
}

/// Writes the section, appends the size of each row to `entry_sizes`, and adds their totals to `summary`.
pub(crate) async fn build_section(
    context: &BuildContext<'_>,
    options: &BuildOptions,
    vector_builders: &mut [IndexBuilder<'_>],
    word_builder: &mut crate::words::SectionBuilder<'_>,
    entry_sizes: &mut Vec<u8>,
    summary: &mut PartSummary,
    writer: &mut RunWriter,
) -> Result<(), RunError> {
    let mut plan = Box::pin(FilePlan::create(context, options)).await?;
    let copied_file_number = plan.new_file_bytes.map_or(0, |_| plan.reused_groups.len() + 1);
    writer.set_row_files(std::mem::take(&mut plan.reused_files), plan.new_file_bytes);
    summary.unused_row_bytes = plan.unused_bytes;
    // A row that stays in its file is read only for the indexes that are not merged from the inputs' own.
    let mut is_read = FixedBitSet::with_capacity(context.row_sources.len());
    let mut has_unread_rows = vec![false; context.inputs.len()];
    for (ordinal, &source) in context.row_sources.iter().enumerate() {
        let needs_row = !word_builder.is_empty()
            || vector_builders.iter().any(|builder| builder.needs_vector(ordinal))
            || plan.find_reused_row(source).is_none();
        is_read.set(ordinal, needs_row);
        has_unread_rows[source.input_index as usize] |= !needs_row;
        if ordinal % ROWS_PER_YIELD == 0 {
            yield_if_due().await;
        }
    }
    let (mut size_lookups, mut file_count) = (Vec::new(), 0);
    for (input, has_unread_rows) in context.inputs.iter().zip(has_unread_rows) {
        let run = input.data.get_run();
        file_count += run.map_or(0, |run| run.get_reference().row_files.len());
        size_lookups.push(match run.filter(|_| has_unread_rows) {
            Some(run) => Some(run.load_row_sizes(context.read_options).await?),
            None => None,
        });
    }
    let batch_unit_count = count_batch_units(file_count);

    let vector_fields: Vec<_> =
        context.schema.iterate_vector_fields().map(|(_, field)| *field).collect();
    let create_input = |index| RowInput {
        context,
        index,
        row_sizes: VecDeque::new(),
        next_ordinal: 0,
        ordinals: Vec::new(),
    };
    let mut inputs: Vec<_> = (0..context.inputs.len()).map(create_input).collect();
    let (mut groups, mut locations) = (GroupWriter::default(), LocationEncoder::default());
    let (size, mut end) = (&mut summary.logical_size, 0);
    let mut rows: Vec<StoredRow> = Vec::new();
    // Each step reads one batch while it writes the one before.
    while end < context.row_sources.len() || !rows.is_empty() {
        let (start, mut batch_bytes) = (end, 0);
        inputs.iter_mut().for_each(|input| input.ordinals.clear());
        while let Some(source) = context
            .row_sources
            .get(end)
            .filter(|_| !BATCH_BYTES.is_reached_by(batch_bytes / batch_unit_count))
        {
            batch_bytes += ROW_OVERHEAD_BYTES;
            if !is_read[end] {
                end += 1;
                continue;
            }
            let input = &mut inputs[source.input_index as usize];
            if input.row_sizes.is_empty() {
                input.load_row_sizes(&is_read).await?;
            }
            // The sizes of version 1 exclude the vectors.
            let vector_bytes = vector_builders.iter().map(|builder| builder.get_vector_bytes(end));
            let vector_count = vector_bytes.clone().filter(|byte_count| *byte_count > 0).count();
            batch_bytes += VECTOR_OVERHEAD_BYTES * vector_count.saturating_sub(1);
            let row_bytes = input.row_sizes.pop_front().unwrap_or(0).max(vector_bytes.sum());
            let run = context.inputs[input.index].data.get_run();
            let patch_bytes =
                run.map_or(0, |run| run.get_overlay().count_patch_bytes(source.ordinal));
            batch_bytes += row_bytes + patch_bytes;
            input.ordinals.push(source.ordinal);
            end += 1;
        }
        let mut reads = Vec::new();
        for input in &inputs {
            reads.push(input.read_batch(&vector_fields));
        }
        let write_rows = async {
            let (first_ordinal, step_size) =
                (start - rows.len(), STEP_ROW_COUNT.get_limit_for(rows.len()));
            for index in 0..rows.len() {
                if index % step_size == 0 {
                    let step_rows = &rows[index..rows.len().min(index + step_size)];
                    for builder in &mut *vector_builders {
                        builder.add_rows(first_ordinal + index, step_rows, writer).await?;
                    }
                    yield_if_due().await;
                }
                rows.get(index + 1).inspect(|row| row.prefetch_values());
                let (ordinal, mut row) =
                    ((first_ordinal + index) as u32, std::mem::take(&mut rows[index]));
                if !word_builder.is_empty() {
                    word_builder.add_row(ordinal, &row, writer).await?;
                }
                let source = context.row_sources[ordinal as usize];
                let reused_row = plan.find_reused_row(source);
                let row_bytes = match (reused_row, &size_lookups[source.input_index as usize]) {
                    (Some(_), Some(get_row_bytes)) => get_row_bytes(source.ordinal),
                    _ => row.count_logical_bytes(),
                } as u64;
                write_varint(entry_sizes, row_bytes);
                size.row_bytes += row_bytes;
                size.max_row_bytes = size.max_row_bytes.max(row_bytes);
                let location = match reused_row {
                    Some(location) => location,
                    None => {
                        if !context.is_in_memory {
                            row.compress_values(&vector_fields);
                        }
                        let row_index = groups.add_row(&row, writer).await?;
                        FileRow { file_number: copied_file_number, row_index }
                    }
                };
                if !plan.reused_groups.is_empty() {
                    locations.add_row(location);
                }
                if is_read[ordinal as usize] {
                    yield_if_due().await;
                }
            }
            rows.clear();
            Ok(())
        };
        let (input_rows, ()) = futures::try_join!(try_join_all(reads), write_rows)?;
        let mut input_rows: Vec<_> = input_rows.into_iter().map(Vec::into_iter).collect();
        for (ordinal, source) in (start..).zip(&context.row_sources[start..end]) {
            rows.extend(match is_read[ordinal] {
                true => input_rows[source.input_index as usize].next(),
                false => Some(StoredRow::default()),
            });
        }
    }
    groups.write_group(writer).await?;
    writer.finish_row_file().await?;
    let mut files = vec![&[][..]];
    files.extend(plan.reused_groups.iter().map(|groups| &groups[..]));
    files.resize(files.len().max(copied_file_number + 1), &[]);
    files[copied_file_number] = &groups.header;
    writer.set_section_header(crate::SectionId::Rows, locations.encode_header(&files)).await
}
