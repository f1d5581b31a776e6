//! Finds and reads the vectors of a build's inputs.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_index::codec::DecodeError;
use lantern_scheduler::yield_if_due;

use super::VectorIndex;
use crate::{BuildContext, PartData, RunError, VectorField};

/// The vectors that one step reads.
const BATCH_BYTES: usize = 4 << 20;

/// The vectors of one field, by new ordinal.
pub(super) struct VectorInputs<'a> {
    pub context: &'a BuildContext<'a>,
    pub name: &'a str,
    pub field: &'a VectorField,
    /// For each input, its index if it is a run that has the field.
    pub indexes: Vec<Option<Arc<VectorIndex>>>,
}

impl<'a> VectorInputs<'a> {
    pub async fn open(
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
    pub fn find_rows(&self) -> FixedBitSet {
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
    pub async fn insert_derived_rows(&self, rows: &mut FixedBitSet) -> Result<(), RunError> {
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

    pub fn get_batch_size(&self) -> usize {
        BATCH_BYTES / (4 * self.field.dimensions).max(256)
    }

    /// Returns the vectors of the new rows `ordinals`, from all inputs at once.
    pub async fn read_vectors(&self, ordinals: &[u32]) -> Result<Vec<Bytes>, RunError> {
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
pub(super) fn report_corruption(
    context: &BuildContext,
    ordinal: usize,
    cause: DecodeError,
) -> RunError {
    match context.inputs[context.row_sources[ordinal].input_index as usize].data.get_run() {
        Some(run) => run.report_corruption(cause),
        None => RunError::from_memory_corruption(cause),
    }
}

pub(super) fn borrow_vectors(vectors: &[Bytes]) -> Vec<&[u8]> {
    vectors.iter().map(Bytes::as_ref).collect()
}
