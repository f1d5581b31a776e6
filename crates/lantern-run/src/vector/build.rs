//! Writes the vector section of a new run, under the quantizers that [`super::plan`] has selected.
//!
//! The vectors that need encoding arrive from the row section, and their codes are buffered by list. At the
//! end each list is completed with the live codes of the inputs that have the same quantizer and layout. Those are
//! read and written one list at a time, so they take no buffer space.

use lantern_index::codec::DecodeError;
use lantern_index::vector::{GapTable, ListEncoder};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::bounds::{GapDirectory, ListExtents, MaxNorm};
use super::chunks::CodeLayout;
use super::code_writer::{CodeWriter, MAX_STRIPE_BYTES};
use super::inputs::{borrow_vectors, report_corruption};
use super::plan::{CopiedInput, FieldPlan};
use super::row_map::RowMapBuilder;
use super::{ValueDirectory, VectorIndex};
use crate::field_section::append_field_index;
use crate::rows::StoredRow;
use crate::{
    BlockList, BlockStream, BuildContext, Run, RunError, RunWriter, SectionId, TenantSchema,
};

/// The codes that are buffered before they are written: a million vectors of 768 dimensions. Each
/// flush adds a separate piece to every list, and so a GET for each list of a cold query.
const MAX_BUFFERED_CODE_BYTES: Threshold = Threshold::new(512 << 20, 64..=1024);

/// Returns an upper bound on the codes, stripes, gaps and row maps that a build holds for `row_count` rows of
/// `row_bytes` in total, if its `max_code_buffer_bytes` has the given value.
pub fn estimate_vector_buffer_bytes(
    schema: &TenantSchema,
    row_count: u64,
    row_bytes: u64,
    max_code_buffer_bytes: u64,
) -> u64 {
    let (mut code_bytes, mut table_bytes) = (0, 0);
    for (name, field) in schema.iterate_vector_fields() {
        // The values of a pending field are JSON.
        let min_element_bytes = if schema.vectors.contains_key(name) { 4 } else { 2 };
        let vector_count = row_count.min(row_bytes / (min_element_bytes * field.dimensions as u64));
        // Five bits for each padded dimension, and an ordinal, an offset and two scales.
        code_bytes += vector_count * (field.dimensions.next_multiple_of(64) as u64 * 5 / 8 + 16);
        // The row map has four bytes for each row.
        table_bytes +=
            GapTable::estimate_memory_bytes(vector_count as usize) as u64 + 4 * row_count;
    }
    code_bytes.min(MAX_BUFFERED_CODE_BYTES.get_value() as u64).min(max_code_buffer_bytes)
        + (code_bytes / 4).min(MAX_STRIPE_BYTES.get_value() as u64)
        + table_bytes
}

/// Encodes the vectors of one field while the row section copies them.
pub(crate) struct IndexBuilder<'a> {
    context: &'a BuildContext<'a>,
    plan: &'a FieldPlan,
    encoder: ListEncoder<'a>,
    code_writer: CodeWriter<'a>,
    row_map: RowMapBuilder,
    field_count: usize,
}

impl<'a> IndexBuilder<'a> {
    /// The `field_count` builders of a build share its buffer space.
    pub fn new(context: &'a BuildContext<'a>, plan: &'a FieldPlan, field_count: usize) -> Self {
        let (quantizer, vector_count) = (&plan.quantizer, plan.rows.count_ones(..));
        let layout = CodeLayout::for_write_version(context.write_version);
        Self {
            context,
            plan,
            encoder: ListEncoder::new(quantizer, layout.get_fine_format()),
            code_writer: CodeWriter::new(quantizer, layout, vector_count),
            row_map: RowMapBuilder::new(plan.rows.len(), quantizer.get_list_count()),
            field_count,
        }
    }

    /// Returns the size of the vector of the new row `ordinal`, or 0 if it has none.
    pub fn get_vector_bytes(&self, ordinal: usize) -> usize {
        if self.plan.rows.contains(ordinal) { 4 * self.plan.field.dimensions } else { 0 }
    }

    /// Returns whether the new row `ordinal` has a vector whose codes cannot be copied.
    pub fn needs_vector(&self, ordinal: usize) -> bool {
        let input_index = self.context.row_sources[ordinal].input_index as usize;
        self.plan.rows.contains(ordinal)
            && self.plan.copied_inputs.get(input_index).is_none_or(Option::is_none)
    }

    /// Adds the new rows from `first_ordinal` on. Those for which [`Self::needs_vector`] is false may be empty.
    pub async fn add_rows(
        &mut self,
        first_ordinal: usize,
        rows: &[StoredRow],
        writer: &mut RunWriter,
    ) -> Result<(), RunError> {
        let buffered_bytes = self.encoder.get_buffered_bytes() * self.field_count;
        if MAX_BUFFERED_CODE_BYTES.is_reached_by(buffered_bytes)
            || buffered_bytes >= self.context.max_code_buffer_bytes
        {
            for list_index in 0..self.plan.quantizer.get_list_count() {
                self.write_chunks(list_index, writer).await?;
            }
            self.code_writer.finish_stripe(writer).await?;
        }
        let (mut ordinals, mut vectors) = (Vec::new(), Vec::new());
        for (ordinal, row) in (first_ordinal..).zip(rows) {
            let report = |cause| report_corruption(self.context, ordinal, cause);
            if self.needs_vector(ordinal)
                && let Some(vector) = row.decompress_vector(&self.plan.field).map_err(report)?
            {
                ordinals.push(ordinal as u32);
                vectors.push(vector);
            }
        }
        if !ordinals.is_empty() {
            self.encoder.add_vectors(&ordinals, &borrow_vectors(&vectors));
        }
        Ok(())
    }

    /// Writes the buffered chunks of a list together, so that one GET reads them.
    async fn write_chunks(
        &mut self,
        list_index: usize,
        writer: &mut RunWriter,
    ) -> Result<(), RunError> {
        let code_bytes = self.plan.quantizer.get_fine_code_bytes();
        for chunk in self.encoder.take_chunks(list_index) {
            let ordinals = &chunk.coarse.as_chunks().0[..chunk.fine.len() / code_bytes];
            self.row_map.add_rows(list_index, ordinals);
            self.code_writer.write_chunk(list_index, chunk, writer).await?;
            yield_if_due().await;
        }
        Ok(())
    }

    /// Completes each list with the copied codes, and writes it.
    async fn finish_lists(&mut self, writer: &mut RunWriter) -> Result<(), RunError> {
        let (context, mut sources) = (self.context, Vec::new());
        for (input_index, input) in self.plan.copied_inputs.iter().enumerate() {
            if let (Some(input), Some(run)) = (input, context.inputs[input_index].data.get_run()) {
                self.encoder.add_norm_bounds(&input.norm_bounds);
                let stream =
                    BlockStream::new(run, input.index.chunks.list_blocks(), context.read_options);
                let new_ordinals = &context.row_maps[input_index];
                sources.push(CodeSource { run, input, new_ordinals, stream, copied_count: 0 });
            }
        }
        for list_index in 0..self.plan.quantizer.get_list_count() {
            for source in &mut sources {
                source.copy_list(list_index, &mut self.encoder).await?;
            }
            self.write_chunks(list_index, writer).await?;
        }
        self.code_writer.finish_stripe(writer).await?;
        if let Some(source) =
            sources.iter().find(|source| source.copied_count != source.input.vector_count)
        {
            return Err(source
                .run
                .report_corruption(DecodeError("vector codes do not match the rows")));
        }
        Ok(())
    }

    /// Writes the gap column of each list. The gaps of a copied input stay bounds, although they include
    /// its dropped rows.
    async fn write_gaps(&self, writer: &mut RunWriter) -> Result<GapDirectory, RunError> {
        let (context, mut sources, mut addresses) = (self.context, Vec::new(), Vec::new());
        for (input, build_input) in self.plan.copied_inputs.iter().zip(context.inputs) {
            if let (Some(input), Some(run)) = (input, build_input.data.get_run()) {
                let gaps = input.gaps.as_ref().expect("a copied input with several lists has gaps");
                let stream = BlockStream::new(run, gaps.0.to_vec(), context.read_options);
                sources.push((run, &input.index, stream));
            }
        }
        for list_index in 0..self.plan.quantizer.get_list_count() {
            let mut columns = Vec::with_capacity(sources.len());
            for (run, index, stream) in &mut sources {
                let block = stream.read_next().await?.expect("the stream has every column");
                columns.push(index.decode_gaps(run, &block)?);
            }
            let column = self.encoder.get_gaps().encode_column(list_index, &columns);
            addresses.push(writer.write_block(&column).await?);
            yield_if_due().await;
        }
        Ok(GapDirectory(BlockList(addresses)))
    }
}

/// Reads the codes of an input in list order.
struct CodeSource<'a> {
    run: &'a Run,
    input: &'a CopiedInput,
    new_ordinals: &'a [u32],
    stream: BlockStream,
    copied_count: usize,
}

impl CodeSource<'_> {
    /// Passes the live codes of the next list, whose index is `list_index`, to `encoder`.
    async fn copy_list(
        &mut self,
        list_index: usize,
        encoder: &mut ListEncoder<'_>,
    ) -> Result<(), RunError> {
        let directory = &self.input.index.chunks;
        for chunk_index in directory.get_chunk_indexes(list_index as u32) {
            let mut blocks = Vec::new();
            for _ in 0..1 + directory.iterate_pages(chunk_index).count() {
                blocks.push(self.stream.read_next().await?.expect("the stream has every chunk"));
            }
            let result =
                encoder.copy_chunk(list_index, &blocks[0], &blocks[1..], self.new_ordinals);
            self.copied_count += result.map_err(|cause| self.run.report_corruption(cause))?;
        }
        Ok(())
    }
}

/// Writes the remaining blocks of the section, and sets its header and those of the bounds.
pub(crate) async fn finish_sections(
    builders: Vec<IndexBuilder<'_>>,
    writer: &mut RunWriter,
) -> Result<(), RunError> {
    let [mut header, mut norms, mut extents, mut gaps, mut row_maps] = <[Vec<u8>; 5]>::default();
    for mut builder in builders {
        builder.finish_lists(writer).await?;
        if let Some(row_map) = builder.row_map.write_blocks(writer).await? {
            append_field_index(&mut row_maps, builder.plan.field.id, &row_map);
        }
        if builder.plan.quantizer.get_list_count() > 1 {
            append_field_index(
                &mut gaps,
                builder.plan.field.id,
                &builder.write_gaps(writer).await?,
            );
        }
        let (FieldPlan { field, rows, quantizer, .. }, encoder) = (builder.plan, builder.encoder);
        let values = ValueDirectory::new(rows.clone(), field.dimensions);
        let chunks = builder.code_writer.into_directory();
        let index =
            VectorIndex::new(quantizer.clone(), values, chunks.map_err(RunError::TooLarge)?);
        append_field_index(&mut header, field.id, &index);
        if quantizer.needs_max_norm() {
            append_field_index(&mut norms, field.id, &MaxNorm(encoder.get_max_norm()));
            let list_extents = ListExtents(encoder.get_list_extents().into());
            append_field_index(&mut extents, field.id, &list_extents);
        }
    }
    writer.set_section_header(SectionId::Vector, header).await?;
    writer.set_section_header(SectionId::VectorNorms, norms).await?;
    writer.set_section_header(SectionId::VectorGaps, gaps).await?;
    writer.set_section_header(SectionId::VectorRows, row_maps).await?;
    writer.set_section_header(SectionId::VectorExtents, extents).await
}
