//! Encodes the vectors of a build's inputs anew.
//!
//! The vectors pass through the build anyway, and encoding one costs a few microseconds. So every
//! run gets centroids that fit its own rows, however the tenant's data has drifted.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_index::codec::DecodeError;
use lantern_index::vector::{ListEncoder, Quantizer, Trainer};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::chunks::{ChunkAddress, ChunkDirectory, select_page_code_count};
use super::statistics::{Alignment, ListExtents, MaxNorm};
use super::{ValueDirectory, VectorIndex};
use crate::field_section::append_field_index;
use crate::rows::StoredRow;
use crate::{
    BlockAddress, BuildContext, PartData, RunError, RunWriter, SectionId, TenantSchema, VectorField,
};

/// The vectors that one step reads.
const BATCH_BYTES: usize = 4 << 20;
/// The vectors that are decompressed and encoded at once, which fit into the L2 cache.
const ENCODED_ROW_COUNT: Threshold = Threshold::new(256, 1..=16);
/// The codes that are buffered before they are written: a million vectors of 768 dimensions. Each
/// flush adds a separate piece to every list, and so a GET for each list of a cold query.
const MAX_BUFFERED_CODE_BYTES: Threshold = Threshold::new(512 << 20, 64..=1024);

/// Returns an upper bound on the codes that a build buffers for `row_count` rows of `row_bytes`
/// in total.
pub fn estimate_code_buffer_bytes(schema: &TenantSchema, row_count: u64, row_bytes: u64) -> u64 {
    let estimate_field = |(name, field): (&String, &VectorField)| {
        // The values of a pending field are JSON.
        let min_element_bytes = if schema.vectors.contains_key(name) { 4 } else { 2 };
        let vector_count = row_count.min(row_bytes / (min_element_bytes * field.dimensions as u64));
        // Five bits for each padded dimension, and an ordinal, an offset and two scales.
        vector_count * (field.dimensions.next_multiple_of(64) as u64 * 5 / 8 + 16)
    };
    schema
        .iterate_vector_fields()
        .map(estimate_field)
        .sum::<u64>()
        .min(MAX_BUFFERED_CODE_BYTES.get_value() as u64)
}

/// A vector field that rows of the new run have.
pub(crate) struct TrainedField {
    field: VectorField,
    rows: FixedBitSet,
    quantizer: Quantizer,
    alignment: f32,
}

pub(crate) async fn train_quantizers(
    context: &BuildContext<'_>,
) -> Result<Vec<TrainedField>, RunError> {
    let mut fields = Vec::new();
    for (name, field) in Vec::from_iter(context.schema.iterate_vector_fields()) {
        let inputs = VectorInputs::open(context, name, field).await?;
        let mut rows = inputs.find_rows();
        inputs.insert_derived_rows(&mut rows).await?;
        let ordinals: Vec<u32> = rows.ones().map(|ordinal| ordinal as u32).collect();
        if !ordinals.is_empty() {
            let (quantizer, alignment) = train_quantizer(&inputs, &ordinals).await?;
            fields.push(TrainedField { field: *field, rows, quantizer, alignment });
        }
    }
    Ok(fields)
}

/// Encodes the vectors of one field while the row section copies them.
pub(crate) struct IndexBuilder<'a> {
    context: &'a BuildContext<'a>,
    trained: &'a TrainedField,
    encoder: ListEncoder<'a>,
    lists: Vec<Vec<ChunkAddress>>,
    page_code_count: usize,
    field_count: usize,
}

impl<'a> IndexBuilder<'a> {
    /// The `field_count` builders of a build share its buffer space.
    pub fn new(
        context: &'a BuildContext<'a>,
        trained: &'a TrainedField,
        field_count: usize,
    ) -> Self {
        Self {
            context,
            trained,
            encoder: ListEncoder::new(&trained.quantizer),
            lists: vec![Vec::new(); trained.quantizer.get_list_count()],
            page_code_count: select_page_code_count(
                &trained.quantizer,
                trained.rows.count_ones(..),
                context.write_version,
            ),
            field_count,
        }
    }

    /// Returns the size of the vector of the new row `ordinal`, or 0 if it has none.
    pub fn get_vector_bytes(&self, ordinal: usize) -> usize {
        if self.trained.rows.contains(ordinal) { 4 * self.trained.field.dimensions } else { 0 }
    }

    /// Adds the new rows from `first_ordinal` on.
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
            self.write_chunks(writer).await?;
        }
        let batch_size = ENCODED_ROW_COUNT.get_limit_for(rows.len());
        for (start, rows) in (first_ordinal..).step_by(batch_size).zip(rows.chunks(batch_size)) {
            let (mut ordinals, mut vectors) = (Vec::new(), Vec::new());
            for (ordinal, row) in (start..).zip(rows) {
                let report = |cause| report_corruption(self.context, ordinal, cause);
                if let Some(vector) = row.decompress_vector(&self.trained.field).map_err(report)? {
                    ordinals.push(ordinal as u32);
                    vectors.push(vector);
                }
            }
            self.encoder.add_vectors(&ordinals, &borrow_vectors(&vectors));
            yield_if_due().await;
        }
        Ok(())
    }

    /// Writes the buffered chunks list by list, so that one GET reads a list.
    async fn write_chunks(&mut self, writer: &mut RunWriter) -> Result<(), RunError> {
        let page_bytes = self.page_code_count * self.trained.quantizer.get_fine_code_bytes();
        for (list_index, addresses) in self.lists.iter_mut().enumerate() {
            for chunk in self.encoder.take_chunks(list_index) {
                let coarse = writer.write_block(&chunk.coarse).await?;
                let mut pages = BlockAddress { offset: coarse.get_end(), length: 0 };
                for page in chunk.fine.chunks(page_bytes) {
                    pages.length += writer.write_block(page).await?.length;
                }
                addresses.push(ChunkAddress { coarse, pages });
            }
        }
        Ok(())
    }
}

/// Sets the headers of the sections with the statistics of the fields.
pub(crate) async fn write_statistics(
    builders: &[IndexBuilder<'_>],
    writer: &mut RunWriter,
) -> Result<(), RunError> {
    let [mut norms, mut alignments, mut extents] = <[Vec<u8>; 3]>::default();
    for IndexBuilder { trained, encoder, .. } in builders {
        let field_id = trained.field.id;
        if trained.quantizer.get_list_count() > 1 {
            append_field_index(&mut alignments, field_id, &Alignment(trained.alignment));
        }
        if trained.quantizer.needs_max_norm() {
            append_field_index(&mut norms, field_id, &MaxNorm(encoder.get_max_norm()));
            append_field_index(
                &mut extents,
                field_id,
                &ListExtents(encoder.get_list_extents().into()),
            );
        }
    }
    writer.set_section_header(SectionId::VectorNorms, norms).await?;
    writer.set_section_header(SectionId::VectorAlignments, alignments).await?;
    writer.set_section_header(SectionId::VectorExtents, extents).await
}

/// Writes the remaining blocks of the section and returns its header.
pub(crate) async fn finish_section(
    builders: Vec<IndexBuilder<'_>>,
    writer: &mut RunWriter,
) -> Result<Vec<u8>, RunError> {
    let mut header = Vec::new();
    for mut builder in builders {
        builder.write_chunks(writer).await?;
        let TrainedField { field, rows, quantizer, .. } = builder.trained;
        let values = ValueDirectory::new(rows.clone(), field.dimensions);
        let chunks = ChunkDirectory::new(quantizer, builder.page_code_count, builder.lists);
        let index =
            VectorIndex::new(quantizer.clone(), values, chunks.map_err(RunError::TooLarge)?);
        append_field_index(&mut header, field.id, &index);
    }
    Ok(header)
}

/// The vectors of one field, by new ordinal.
struct VectorInputs<'a> {
    context: &'a BuildContext<'a>,
    name: &'a str,
    field: &'a VectorField,
    /// For each input, its index if it is a run that has the field.
    indexes: Vec<Option<Arc<VectorIndex>>>,
}

impl<'a> VectorInputs<'a> {
    async fn open(
        context: &'a BuildContext<'a>,
        name: &'a str,
        field: &'a VectorField,
    ) -> Result<Self, RunError> {
        let load_index = |input_index: usize| async move {
            match context.inputs[input_index].data.get_run() {
                Some(run) => VectorIndex::load(run, field, context.read_options).await,
                None => Ok(None),
            }
        };
        Ok(Self {
            context,
            name,
            field,
            indexes: try_join_all((0..context.inputs.len()).map(load_index)).await?,
        })
    }

    /// Returns the new rows that have a vector.
    fn find_rows(&self) -> FixedBitSet {
        let mut rows = FixedBitSet::with_capacity(self.context.row_sources.len());
        for (ordinal, source) in self.context.row_sources.iter().enumerate() {
            let (input_index, old_ordinal) = (source.input_index as usize, source.ordinal as usize);
            let has_vector = match &self.context.inputs[input_index].data {
                PartData::Memory(part) => {
                    part.get_rows()[old_ordinal].get_vector(self.field.id).is_some()
                }
                PartData::Run(_) => self.indexes[input_index]
                    .iter()
                    .any(|index| index.values.get_rows().contains(old_ordinal)),
            };
            rows.set(ordinal, has_vector);
        }
        rows
    }

    /// Returns whether an input holds the field's values only as JSON.
    fn is_derived(&self, input_index: usize) -> bool {
        let data = &self.context.inputs[input_index].data;
        data.list_derived_vector_fields(self.context.schema)
            .iter()
            .any(|(_, field)| *field == self.field)
    }

    /// Adds the new rows whose JSON value is a valid vector.
    async fn insert_derived_rows(&self, rows: &mut FixedBitSet) -> Result<(), RunError> {
        for (input_index, map) in self.context.row_maps.iter().enumerate() {
            if self.is_derived(input_index) {
                let ordinals = self.context.list_live_ordinals(input_index);
                let insert_row = |ordinal: u32, vector: Option<Bytes>| {
                    rows.set(map[ordinal as usize] as usize, vector.is_some())
                };
                self.derive_vectors(input_index, &ordinals, insert_row).await?;
            }
        }
        Ok(())
    }

    async fn derive_vectors(
        &self,
        input_index: usize,
        ordinals: &[u32],
        mut visit: impl FnMut(u32, Option<Bytes>),
    ) -> Result<(), RunError> {
        let (data, options) = (&self.context.inputs[input_index].data, self.context.read_options);
        // Once the field is active, a read converts its JSON, and returns the vector only on request.
        let is_active = self.context.schema.vectors.get(self.name) == Some(self.field);
        let active_field = is_active.then_some(*self.field);
        for batch in data.split_into_batches(ordinals, options).await? {
            let rows =
                data.get_rows(self.context.schema, batch, active_field.as_slice(), options).await?;
            for (&ordinal, row) in batch.iter().zip(rows) {
                let vector = match is_active {
                    true => row.get_vector(self.field.id).cloned(),
                    false => row.derive_vector(self.name, self.field),
                };
                visit(ordinal, vector);
                yield_if_due().await;
            }
        }
        Ok(())
    }

    fn get_batch_size(&self) -> usize {
        BATCH_BYTES / (4 * self.field.dimensions).max(256)
    }

    /// Returns the vectors of the new rows `ordinals`, from all inputs at once.
    async fn read_vectors(&self, ordinals: &[u32]) -> Result<Vec<Bytes>, RunError> {
        let get_source = |&ordinal: &u32| self.context.row_sources[ordinal as usize];
        let mut old_ordinals = vec![Vec::new(); self.indexes.len()];
        for source in ordinals.iter().map(get_source) {
            old_ordinals[source.input_index as usize].push(source.ordinal);
        }
        let reads =
            (0..self.indexes.len()).map(|index| self.read_input(index, &old_ordinals[index]));
        let mut columns: Vec<_> =
            try_join_all(reads).await?.into_iter().map(Vec::into_iter).collect();
        let take_vector = |ordinal| {
            let input_index = get_source(ordinal).input_index as usize;
            let vector = columns[input_index].next().flatten();
            vector.filter(|vector| vector.len() == 4 * self.field.dimensions).ok_or_else(|| {
                let cause = DecodeError("vector is missing or has the wrong dimension count");
                report_corruption(self.context, *ordinal as usize, cause)
            })
        };
        ordinals.iter().map(take_vector).collect()
    }

    async fn read_input(
        &self,
        input_index: usize,
        ordinals: &[u32],
    ) -> Result<Vec<Option<Bytes>>, RunError> {
        if self.is_derived(input_index) {
            let mut vectors = Vec::with_capacity(ordinals.len());
            self.derive_vectors(input_index, ordinals, |_, vector| vectors.push(vector)).await?;
            return Ok(vectors);
        }
        match (&self.context.inputs[input_index].data, &self.indexes[input_index]) {
            (PartData::Memory(part), _) => {
                let get_vector =
                    |&ordinal| Ok(part.get_row(ordinal)?.get_vector(self.field.id).cloned());
                ordinals.iter().map(get_vector).collect()
            }
            (PartData::Run(run), Some(index)) => {
                index
                    .read_vectors(run, self.field, ordinals, false, self.context.read_options)
                    .await
            }
            (PartData::Run(_), None) => Ok(Vec::new()),
        }
    }
}

/// Returns the error for the input of the new row `ordinal`.
fn report_corruption(context: &BuildContext, ordinal: usize, cause: DecodeError) -> RunError {
    match context.inputs[context.row_sources[ordinal].input_index as usize].data.get_run() {
        Some(run) => run.report_corruption(cause),
        None => RunError::from_memory_corruption(cause),
    }
}

fn borrow_vectors(vectors: &[Bytes]) -> Vec<&[u8]> {
    vectors.iter().map(Bytes::as_ref).collect()
}

/// Returns the result of [`Trainer::finish`] for the new rows `ordinals`.
async fn train_quantizer(
    inputs: &VectorInputs<'_>,
    ordinals: &[u32],
) -> Result<(Quantizer, f32), RunError> {
    let mut trainer = Trainer::new(inputs.field.metric, inputs.field.dimensions, ordinals.len());
    let [origin_sample, sample]: [Vec<u32>; 2] =
        trainer.get_sample_indexes().map(|indexes| indexes.iter().map(|&i| ordinals[i]).collect());
    trainer.fit_origin(&borrow_vectors(&inputs.read_vectors(&origin_sample).await?));
    // The sample is sparse, so reading it from the bucket downloads the gaps as well.
    for batch in sample.chunks(inputs.get_batch_size().div_ceil(8)) {
        trainer.add_sample(&borrow_vectors(&inputs.read_vectors(batch).await?));
    }
    while trainer.run_step() {
        yield_if_due().await;
    }
    Ok(trainer.finish())
}
