//! The size section, and the logical size of what is live in a part.
//!
//! ```text
//! section_header = row_bytes:varint* edge_bytes:varint*      by ordinal; edges in outgoing order
//! ```
//!
//! Rows are read only where the section cannot give their size: those with patches of unmeasured
//! fields, and the dead rows of a run that lacks the section.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_cache::ReadOptions;
use lantern_index::codec::{DecodeError, Reader};
use lantern_scheduler::{PriorityMutex, yield_if_due};
use lantern_threshold::Threshold;
use roaring::RoaringBitmap;

use crate::edges::count_logical_bytes;
use crate::field_sizes::PatchedFields;
use crate::rows::read_stored_rows;
use crate::{
    FieldSizeCache, FieldSizes, PartData, QUERY_READ_OPTIONS, Row, Run, RunError, Section,
    SectionId, VectorField,
};

/// The decompressed rows of one batch of [`Run::split_into_batches`].
const BATCH_BYTES: Threshold = Threshold::new(8 << 20, 4096..=32_768);
/// The memory of a row in a batch, besides its content.
const ROW_OVERHEAD_BYTES: usize = 1024;
/// An estimate reads the unmeasured rows of a run if they are at most this many batches, and
/// otherwise a sample of them.
const MAX_ESTIMATE_BATCH_COUNT: usize = 4;
const SAMPLE_ROW_COUNT: usize = 128;
const MEASUREMENT_READ_OPTIONS: ReadOptions =
    ReadOptions { retain_in_memory: false, ..QUERY_READ_OPTIONS };

/// How many of the rows of unknown size a measurement reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizePrecision {
    /// None.
    UpperBound,
    /// All if they are few, and otherwise a sample.
    Estimate,
    Exact,
}

struct EntrySizes {
    /// Of the rows and then the edges; empty if the run lacks the section.
    sizes: Vec<u32>,
    /// If the run lacks the section, the size of each dead row that has been read, and otherwise 0.
    measurements: PriorityMutex<Vec<u32>>,
    measurement_bytes: AtomicUsize,
}

impl Section for EntrySizes {
    fn decode(header: Bytes) -> Result<Self, DecodeError> {
        let (mut reader, mut sizes) = (Reader::new(&header), Vec::new());
        while !reader.is_empty() {
            sizes.push(reader.read_varint_u32()?);
        }
        sizes.shrink_to_fit();
        Ok(Self { sizes, measurements: Default::default(), measurement_bytes: 0.into() })
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.sizes) + self.measurement_bytes.load(Relaxed)
    }
}

impl PartData {
    /// Returns the logical size of the rows outside `dead_rows`, after their patches.
    #[lantern_runtime::boxed_future]
    pub async fn measure_live_rows(
        &self,
        dead_rows: &FixedBitSet,
        field_sizes: &FieldSizeCache,
        vector_fields: &[VectorField],
        precision: SizePrecision,
    ) -> Result<u64, RunError> {
        let change = match self {
            Self::Memory(part) => {
                let sizes =
                    dead_rows.ones().map(|ordinal| part.get_rows()[ordinal].get_byte_count());
                -(sizes.sum::<usize>() as i64)
            }
            Self::Run(_) if dead_rows.is_full() => return Ok(0),
            Self::Run(run) => {
                let dead_bytes = match dead_rows.is_clear() {
                    true => 0,
                    false => {
                        Box::pin(run.measure_dead_rows(dead_rows, vector_fields, precision)).await?
                    }
                };
                Box::pin(run.measure_patches(dead_rows, field_sizes, precision)).await?
                    - dead_bytes as i64
            }
        };
        Ok(self.get_summary().logical_size.row_bytes.saturating_add_signed(change))
    }

    /// Returns the logical size of the edges whose outgoing ordinal is not in `dead_edges`. In a run
    /// without the size section, each counts with the mean size.
    pub async fn measure_live_edges(&self, dead_edges: &RoaringBitmap) -> Result<u64, RunError> {
        let summary = self.get_summary();
        let (total_bytes, mut dead_bytes) = (summary.logical_size.edge_bytes, 0);
        match self {
            _ if dead_edges.is_empty() => {}
            _ if dead_edges.len() == u64::from(summary.edge_count) => return Ok(0),
            Self::Memory(_) => {
                (self.open_table(SectionId::OutgoingEdges, QUERY_READ_OPTIONS).await?)
                    .visit_ordinals(&Vec::from_iter(dead_edges), |_, entry| {
                        dead_bytes += count_logical_bytes(&entry);
                        Ok(())
                    })
                    .await?;
            }
            Self::Run(run) => {
                let section = run.load_sizes(QUERY_READ_OPTIONS).await?;
                let get_size =
                    |ordinal| section.sizes[summary.row_count as usize + ordinal as usize];
                dead_bytes = match section.sizes.is_empty() {
                    true => {
                        total_bytes.saturating_mul(dead_edges.len()) / u64::from(summary.edge_count)
                    }
                    false => dead_edges.iter().map(get_size).map(u64::from).sum(),
                };
            }
        }
        Ok(total_bytes.saturating_sub(dead_bytes))
    }
}

impl Run {
    async fn load_sizes(&self, options: ReadOptions) -> Result<Arc<EntrySizes>, RunError> {
        let section = self.get_section::<EntrySizes>(SectionId::Sizes, options).await?;
        let summary = &self.get_reference().summary;
        let entry_count = summary.row_count as usize + summary.edge_count as usize;
        match [0, entry_count].contains(&section.sizes.len()) {
            true => Ok(section),
            false => Err(self.report_corruption(DecodeError("size section has the wrong length"))),
        }
    }

    /// Returns a function that estimates the size of a decompressed and patched row by its ordinal.
    pub async fn load_row_sizes(
        &self,
        options: ReadOptions,
    ) -> Result<impl Fn(u32) -> usize + '_, RunError> {
        let (section, reference) = (self.load_sizes(options).await?, self.get_reference());
        let size = reference.summary.logical_size;
        // Without the section, a batch of the largest rows may be 8 times too large. Version 1 does
        // not know their size.
        let min_bytes = if reference.get_version() == 1 { 0 } else { size.max_row_bytes / 8 };
        let default_bytes = min_bytes.max(size.row_bytes / u64::from(self.get_row_count().max(1)));
        Ok(move |ordinal: u32| {
            *section.sizes.get(ordinal as usize).unwrap_or(&(default_bytes as u32)) as usize
                + self.get_overlay().count_patch_bytes(ordinal)
        })
    }

    /// Divides `ordinals` so that the decompressed and patched rows of each batch take bounded memory.
    pub async fn split_into_batches<'a>(
        &self,
        ordinals: &'a [u32],
        options: ReadOptions,
    ) -> Result<Vec<&'a [u32]>, RunError> {
        if ordinals.is_empty() {
            return Ok(Vec::new());
        }
        let (get_row_bytes, mut batch_bytes) = (self.load_row_sizes(options).await?, 0);
        let ends_batch = |&ordinal: &u32| {
            batch_bytes += ROW_OVERHEAD_BYTES + get_row_bytes(ordinal);
            BATCH_BYTES.is_reached_by(batch_bytes).then(|| batch_bytes = 0).is_some()
        };
        Ok(ordinals.split_inclusive(ends_batch).collect())
    }

    /// Returns the stored size of `dead_rows`, or a lower bound for [`SizePrecision::UpperBound`].
    async fn measure_dead_rows(
        &self,
        dead_rows: &FixedBitSet,
        vector_fields: &[VectorField],
        precision: SizePrecision,
    ) -> Result<u64, RunError> {
        let section = self.load_sizes(QUERY_READ_OPTIONS).await?;
        if !section.sizes.is_empty() || precision == SizePrecision::UpperBound {
            let sizes = dead_rows.ones().filter_map(|ordinal| section.sizes.get(ordinal));
            return Ok(sizes.copied().map(u64::from).sum());
        }
        let sizes = &mut *section.measurements.lock().await;
        sizes.resize(dead_rows.len(), 0);
        section.measurement_bytes.store(size_of_val(&**sizes), Relaxed);
        let (unmeasured, measured): (Vec<u32>, Vec<u32>) =
            (dead_rows.ones().map(|ordinal| ordinal as u32))
                .partition(|&ordinal| sizes[ordinal as usize] == 0);
        let sample = self.select_rows_to_read(&unmeasured, precision).await?;
        for batch in self.split_into_batches(&sample, MEASUREMENT_READ_OPTIONS).await? {
            let record_row = |ordinal, row: Row| {
                sizes[ordinal as usize] = row.get_byte_count() as u32;
                Ok(())
            };
            self.visit_stored_rows(batch, vector_fields, record_row).await?;
        }
        let sum_sizes = |ordinals: &[u32]| -> u64 {
            ordinals.iter().map(|&ordinal| u64::from(sizes[ordinal as usize])).sum()
        };
        Ok(sum_sizes(&measured)
            + sum_sizes(&sample) * unmeasured.len() as u64 / sample.len().max(1) as u64)
    }

    /// Returns what the overlay adds to the size of the rows outside `dead_rows`.
    #[lantern_runtime::boxed_future]
    pub async fn measure_patches(
        &self,
        dead_rows: &FixedBitSet,
        cache: &FieldSizeCache,
        precision: SizePrecision,
    ) -> Result<i64, RunError> {
        if self.get_overlay().get_entries().is_empty() {
            return Ok(0);
        }
        let words = dead_rows.as_slice().iter();
        let dead_bits = Vec::from_iter(words.flat_map(|word| word.to_le_bytes()));
        let dead_rows = RoaringBitmap::from_lsb0_bytes(0, &dead_bits);
        let (patched, sizes) =
            (PatchedFields::new(self.get_overlay(), &dead_rows), cache.get_measured());
        if precision == SizePrecision::UpperBound || sizes.find_unmeasured_rows(&patched).is_empty()
        {
            return Ok(sizes.compute_growth(&patched));
        }

        let _guard = cache.read_lock.lock().await;
        let mut sizes = FieldSizes::clone(&cache.get_measured());
        sizes.add_names(&patched);
        let (max_growth, unmeasured) =
            (sizes.compute_growth(&patched), Vec::from_iter(sizes.find_unmeasured_rows(&patched)));
        let sample = self.select_rows_to_read(&unmeasured, precision).await?;
        for batch in self.split_into_batches(&sample, MEASUREMENT_READ_OPTIONS).await? {
            let record_row = |ordinal, row: Row| sizes.record_row(ordinal, &row.fields);
            self.visit_stored_rows(batch, &[], record_row).await?;
            // The retry of a request that has timed out continues from here.
            cache.set_measured(sizes.clone());
        }
        let replaced_bytes = max_growth - sizes.compute_growth(&patched);
        Ok(max_growth - replaced_bytes * unmeasured.len() as i64 / sample.len().max(1) as i64)
    }

    async fn select_rows_to_read(
        &self,
        unmeasured: &[u32],
        precision: SizePrecision,
    ) -> Result<Vec<u32>, RunError> {
        let batch_count = self.split_into_batches(unmeasured, QUERY_READ_OPTIONS).await?.len();
        Ok(match precision {
            SizePrecision::Estimate if batch_count > MAX_ESTIMATE_BATCH_COUNT => {
                select_sample(unmeasured)
            }
            _ => unmeasured.to_vec(),
        })
    }

    /// Calls `visit` for each row of `batch`, without its patches and with its dropped fields.
    async fn visit_stored_rows(
        &self,
        batch: &[u32],
        vector_fields: &[VectorField],
        mut visit: impl FnMut(u32, Row) -> Result<(), DecodeError>,
    ) -> Result<(), RunError> {
        let (rows, _reservation) =
            read_stored_rows(self, batch, vector_fields, MEASUREMENT_READ_OPTIONS).await?;
        for (row, &ordinal) in rows.into_iter().zip(batch) {
            (row.decompress_row(&[], vector_fields).and_then(|row| visit(ordinal, row)))
                .map_err(|cause| self.report_corruption(cause))?;
            yield_if_due().await;
        }
        Ok(())
    }
}

/// Takes one ordinal from each stratum, at a hashed offset so that periodic data does not bias it.
fn select_sample(ordinals: &[u32]) -> Vec<u32> {
    let select_ordinal = |stratum: &[u32]| {
        stratum[twox_hash::XxHash3_64::oneshot(&stratum[0].to_le_bytes()) as usize % stratum.len()]
    };
    ordinals.chunks(ordinals.len().div_ceil(SAMPLE_ROW_COUNT)).map(select_ordinal).collect()
}
