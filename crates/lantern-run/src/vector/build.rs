//! Copies the vectors of a build's inputs and encodes them anew.
//!
//! The vectors pass through the build anyway, and encoding one costs a few microseconds. So every
//! run gets centroids that fit its own rows, however the tenant's data has drifted.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_index::vector::{ListEncoder, Quantizer, Trainer};
use lantern_scheduler::yield_if_due;

use super::{ChunkAddress, ValueDirectory, VectorIndex};
use crate::field_section::append_field_index;
use crate::{BuildContext, PartData, RunError, RunWriter, VectorField};

/// The vectors that one step reads.
const BATCH_BYTES: usize = 4 << 20;
/// The codes that are buffered before they are written: a million vectors of 768 dimensions. Each
/// flush adds a separate piece to every list, and so a GET for each list of a cold query.
const MAX_BUFFERED_CODE_BYTES: usize = 512 << 20;

/// Writes the section's blocks and returns its header, and the total size of the vectors.
pub(crate) async fn build_section(
    context: &BuildContext<'_>,
    writer: &mut RunWriter,
) -> Result<(Vec<u8>, u64), RunError> {
    let (mut header, mut vector_bytes) = (Vec::new(), 0);
    for field in context.schema.vectors.values() {
        let inputs = VectorInputs::open(context, field).await?;
        let rows = inputs.find_rows();
        vector_bytes += (4 * field.dimensions * rows.count_ones(..)) as u64;
        if !rows.is_clear() {
            append_field_index(&mut header, field.id, &build_index(&inputs, rows, writer).await?);
        }
    }
    Ok((header, vector_bytes))
}

/// The vectors of one field, by new ordinal.
struct VectorInputs<'a> {
    context: &'a BuildContext<'a>,
    field: &'a VectorField,
    /// For each input, its index if it is a run that has the field.
    indexes: Vec<Option<Arc<VectorIndex>>>,
}

impl<'a> VectorInputs<'a> {
    async fn open(context: &'a BuildContext<'a>, field: &'a VectorField) -> Result<Self, RunError> {
        let load_index = |input_index: usize| async move {
            match context.inputs[input_index].data.get_run() {
                Some(run) => VectorIndex::load(run, field, context.read_options).await,
                None => Ok(None),
            }
        };
        Ok(Self {
            context,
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
            let vector = columns[get_source(ordinal).input_index as usize].next().flatten();
            (vector.filter(|vector| vector.len() == 4 * self.field.dimensions)).ok_or(
                RunError::InvalidArgument("a vector does not have its field's dimension count"),
            )
        };
        ordinals.iter().map(take_vector).collect()
    }

    async fn read_input(
        &self,
        input_index: usize,
        ordinals: &[u32],
    ) -> Result<Vec<Option<Bytes>>, RunError> {
        match (&self.context.inputs[input_index].data, &self.indexes[input_index]) {
            (PartData::Memory(part), _) => {
                let get_vector =
                    |&ordinal| Ok(part.get_row(ordinal)?.get_vector(self.field.id).cloned());
                ordinals.iter().map(get_vector).collect()
            }
            (PartData::Run(run), Some(index)) => {
                index.read_vectors(run, ordinals, self.context.read_options).await
            }
            (PartData::Run(_), None) => Ok(Vec::new()),
        }
    }
}

fn borrow_vectors(vectors: &[Bytes]) -> Vec<&[u8]> {
    vectors.iter().map(Bytes::as_ref).collect()
}

async fn train_quantizer(
    inputs: &VectorInputs<'_>,
    ordinals: &[u32],
) -> Result<Quantizer, RunError> {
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

async fn build_index(
    inputs: &VectorInputs<'_>,
    rows: FixedBitSet,
    writer: &mut RunWriter,
) -> Result<VectorIndex, RunError> {
    let ordinals: Vec<u32> = rows.ones().map(|ordinal| ordinal as u32).collect();
    let quantizer = train_quantizer(inputs, &ordinals).await?;
    let mut values = ValueDirectory::new(rows, inputs.field.dimensions);
    let mut lists = vec![Vec::new(); quantizer.get_list_count()];
    let mut encoder = ListEncoder::new(&quantizer);
    for batch in
        ordinals.chunks(inputs.get_batch_size().next_multiple_of(values.get_vectors_per_block()))
    {
        if encoder.get_buffered_bytes() >= MAX_BUFFERED_CODE_BYTES {
            write_chunks(&mut encoder, &mut lists, writer).await?;
        }
        let vectors = inputs.read_vectors(batch).await?;
        let vectors = borrow_vectors(&vectors);
        values.write_vectors(&vectors, writer).await?;
        encoder.add_vectors(batch, &vectors);
        yield_if_due().await;
    }
    write_chunks(&mut encoder, &mut lists, writer).await?;
    Ok(VectorIndex { quantizer, values, lists })
}

/// Writes the buffered chunks list by list, so that one GET reads a list.
async fn write_chunks(
    encoder: &mut ListEncoder<'_>,
    lists: &mut [Vec<ChunkAddress>],
    writer: &mut RunWriter,
) -> Result<(), RunError> {
    for (list_index, addresses) in lists.iter_mut().enumerate() {
        for chunk in encoder.take_chunks(list_index) {
            let coarse = writer.write_block(&chunk.coarse).await?;
            addresses.push(ChunkAddress { coarse, fine: writer.write_block(&chunk.fine).await? });
        }
    }
    Ok(())
}
