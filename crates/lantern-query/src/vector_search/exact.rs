//! Compares the query with stored vectors.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::future::try_join_all;
use lantern_api::{ApiError, VectorQuery};
use lantern_index::vector::{Candidate, QueryVector, Shortlist};
use lantern_run::vector::VectorIndex;
use lantern_run::{PartData, QUERY_READ_OPTIONS, ReadOptions, Run, RunError, VectorField};
use lantern_scheduler::{Counter, yield_if_due};
use lantern_snapshot::{Part, RowLocation, Snapshot};
use lantern_threshold::Threshold;

/// The vectors that are read at once, and compared before the task yields.
const BATCH_BYTES: Threshold = Threshold::new(4 << 20, 256..=4096);

const MISSING_VECTOR: RunError = RunError::InvalidArgument("a row with a code has no vector");

/// One query vector and one field of a snapshot.
pub(crate) struct VectorSearch<'a> {
    pub snapshot: &'a Snapshot,
    pub query: QueryVector,
    parts: &'a [Part],
    pub field: &'a VectorField,
    /// For each part, its index if it is a run that has the field.
    indexes: Vec<Option<Arc<VectorIndex>>>,
}

pub(crate) fn get_vector_field<'a>(
    schema: &'a lantern_run::TenantSchema,
    name: &str,
) -> Result<&'a VectorField, ApiError> {
    schema.vectors.get(name).ok_or_else(|| schema.report_missing_index(name, "vector"))
}

/// Checks the field and the value of `query` against the schema.
pub(crate) fn parse_query_vector<'a>(
    schema: &'a lantern_run::TenantSchema,
    query: &VectorQuery,
) -> Result<(&'a VectorField, QueryVector), ApiError> {
    let name = &query.field;
    let field = get_vector_field(schema, name)?;
    let mut bytes = Vec::new();
    field.get_declaration().append_query_vector(name, &query.value, &mut bytes)?;
    Ok((field, QueryVector::new(field.metric, bytes)))
}

impl<'a> VectorSearch<'a> {
    pub async fn open(snapshot: &'a Snapshot, query: &VectorQuery) -> Result<Self, ApiError> {
        let (field, query) = parse_query_vector(snapshot.get_schema(), query)?;
        let parts = snapshot.load_parts().await?;
        let mut indexes = Vec::with_capacity(parts.len());
        for part in parts {
            // The request has already fetched the headers of all runs, so this does not wait.
            indexes.push(match part.get_data().get_run() {
                Some(run) => VectorIndex::load(run, field, QUERY_READ_OPTIONS).await?,
                None => None,
            });
        }
        Ok(Self { snapshot, query, parts, field, indexes })
    }

    pub fn get_vector_bytes(&self) -> usize {
        4 * self.field.dimensions
    }

    fn get_batch_size(&self, vector_count: usize) -> usize {
        let vector_bytes = self.get_vector_bytes().max(256);
        BATCH_BYTES.get_limit_for(vector_count * vector_bytes).div_ceil(vector_bytes)
    }

    pub fn get_part_data(&self, part_index: usize) -> &PartData {
        self.parts[part_index].get_data()
    }

    pub fn get_index(&self, part_index: usize) -> Option<(&Run, &VectorIndex)> {
        self.parts[part_index].get_data().get_run().zip(self.indexes[part_index].as_deref())
    }

    /// Counts the `allowed` rows of a part that have a vector. For a part in memory, counts all.
    pub fn count_rows(&self, part_index: usize, allowed: &FixedBitSet) -> usize {
        match (self.parts[part_index].get_data(), &self.indexes[part_index]) {
            (PartData::Memory(_), _) => allowed.count_ones(..),
            (PartData::Run(_), index) => {
                index.as_ref().map_or(0, |index| index.count_rows(allowed))
            }
        }
    }

    /// Returns the `allowed` rows of the parts `part_indexes` that may be among the nearest `limit`.
    pub async fn scan_exactly(
        &self,
        part_indexes: &[usize],
        allowed: &[FixedBitSet],
        limit: usize,
    ) -> Result<Vec<Candidate>, RunError> {
        let mut shortlist = Shortlist::new(limit);
        let mut remaining = part_indexes;
        let mut next_ordinal = 0;
        let mut batch = Vec::new();
        // A scan of more than one batch would only flush the memory cache.
        let mut options = QUERY_READ_OPTIONS;
        let batch_size = self.get_batch_size(allowed.iter().map(|rows| rows.len()).sum());
        while !remaining.is_empty() {
            batch.clear();
            while let Some(&part_index) = remaining.first().filter(|_| batch.len() < batch_size) {
                let end = allowed[part_index].len().min(next_ordinal + batch_size);
                let ordinals =
                    (next_ordinal..end).filter(|&ordinal| allowed[part_index].contains(ordinal));
                batch.extend(
                    ordinals.map(|ordinal| RowLocation { part_index, ordinal: ordinal as u32 }),
                );
                next_ordinal = end;
                if end == allowed[part_index].len() {
                    (remaining, next_ordinal) = (&remaining[1..], 0);
                }
            }
            options.retain_in_memory &= remaining.is_empty();
            for (location, key) in batch.iter().zip(self.find_keys(&batch, false, options).await?) {
                let Some(key) = key else { continue };
                let (part_index, ordinal) = (location.part_index as u32, location.ordinal);
                shortlist.offer_candidate(Candidate {
                    part_index,
                    ordinal,
                    key,
                    is_exact: true,
                    ..Candidate::default()
                });
            }
            if !remaining.is_empty() {
                yield_if_due().await;
            }
        }
        Ok(shortlist.get_candidates().to_vec())
    }

    /// Returns the exact key of each of `locations`, which are rows with a vector, in any order.
    /// See [`VectorIndex::read_vectors`] for `caches_fields`.
    pub async fn compute_keys(
        &self,
        locations: &[RowLocation],
        caches_fields: bool,
    ) -> Result<Vec<f64>, RunError> {
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_unstable_by_key(|&index| locations[index]);
        let mut keys = vec![0.0; locations.len()];
        for (batch_index, indexes) in order.chunks(self.get_batch_size(order.len())).enumerate() {
            if batch_index > 0 {
                yield_if_due().await;
            }
            let batch: Vec<RowLocation> = indexes.iter().map(|&index| locations[index]).collect();
            for (&index, key) in
                indexes.iter().zip(self.find_keys(&batch, caches_fields, QUERY_READ_OPTIONS).await?)
            {
                keys[index] = key.ok_or(MISSING_VECTOR)?;
            }
        }
        Ok(keys)
    }

    /// Returns the exact key of each of `vectors`, which are those of rows with a code.
    pub fn compute_vector_keys(
        &self,
        vectors: &[Option<impl AsRef<[u8]>>],
    ) -> Result<Vec<f64>, RunError> {
        Counter::Vectors.add_count(vectors.len());
        let keys: Option<_> = self.query.compute_keys(vectors).into_iter().collect();
        keys.ok_or(MISSING_VECTOR)
    }

    /// Reads the vectors of the sorted `locations` from all their parts at once.
    async fn find_keys(
        &self,
        locations: &[RowLocation],
        caches_fields: bool,
        options: ReadOptions,
    ) -> Result<Vec<Option<f64>>, RunError> {
        Counter::Vectors.add_count(locations.len());
        let mut reads = Vec::new();
        for group in locations.chunk_by(|left, right| left.part_index == right.part_index) {
            reads.push(self.find_part_keys(group, caches_fields, options));
        }
        Ok(try_join_all(reads).await?.concat())
    }

    async fn find_part_keys(
        &self,
        locations: &[RowLocation],
        caches_fields: bool,
        options: ReadOptions,
    ) -> Result<Vec<Option<f64>>, RunError> {
        let part_index = locations[0].part_index;
        let ordinals: Vec<u32> = locations.iter().map(|location| location.ordinal).collect();
        Ok(match (self.parts[part_index].get_data(), &self.indexes[part_index]) {
            (PartData::Memory(part), _) => {
                let get_vector =
                    |&ordinal: &u32| part.get_rows()[ordinal as usize].get_vector(self.field.id);
                self.query.compute_keys(&ordinals.iter().map(get_vector).collect::<Vec<_>>())
            }
            (PartData::Run(run), Some(index)) => self.query.compute_keys(
                &index.read_vectors(run, self.field, &ordinals, caches_fields, options).await?,
            ),
            (PartData::Run(_), None) => vec![None; ordinals.len()],
        })
    }
}
