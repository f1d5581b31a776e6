//! Analyzes the rows of input runs that predate the declaration of a text field.
//!
//! Each batch of rows becomes term blocks in memory, which are merged like those of a run. If they
//! exceed their limit, the rows are analyzed once for each of several ranges of terms.

use lantern_index::codec::DecodeError;
use lantern_index::text::{
    EncodedTermBlock, InvertedRows, MergeInput, RowLengths, Term, TermBlock, TermMerger, TermRange,
};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use crate::{BuildContext, RunError, TextField};

/// The term blocks that one pass keeps: those of about 500,000 rows with 1 kB of text.
const MAX_PASS_BYTES: Threshold = Threshold::new(256 << 20, 64..=4096);
/// Bounds the time of a build whose most frequent terms exceed that limit by themselves.
const MAX_PASS_COUNT: u64 = 32;
/// The terms and postings of a batch of rows, for each byte of their text.
const INVERSION_FACTOR: u64 = 12;
const MAX_INVERSION_BYTES: u64 = 96 << 20;

/// Returns the memory that analyzing runs with `row_bytes` of rows takes.
pub fn estimate_analysis_bytes(row_bytes: u64) -> u64 {
    row_bytes.saturating_mul(INVERSION_FACTOR).min(MAX_INVERSION_BYTES)
        + row_bytes.min(MAX_PASS_BYTES.get_value() as u64)
}

/// Its blocks number the rows from 0.
struct AnalyzedBatch {
    new_ordinals: Vec<u32>,
    lengths: Vec<Option<u32>>,
    blocks: Vec<EncodedTermBlock>,
}

impl AnalyzedBatch {
    /// Returns the indexes of the blocks that may hold a term from `first_term` to `last_term`.
    fn find_blocks(&self, first_term: Term, last_term: Term) -> std::ops::Range<usize> {
        let count_through = |term| self.blocks.partition_point(|block| block.first_term <= term);
        count_through(first_term).saturating_sub(1)..count_through(last_term)
    }

    /// Returns the size of the remaining blocks.
    fn retain_terms(&mut self, first_term: Term, last_term: Term) -> usize {
        self.blocks = self.blocks.drain(self.find_blocks(first_term, last_term)).collect();
        self.blocks.iter().map(|block| block.postings.len() + block.positions.len()).sum()
    }
}

pub(super) struct UnindexedRuns<'a> {
    context: &'a BuildContext<'a>,
    path: &'a str,
    field: &'a TextField,
    batches: Vec<AnalyzedBatch>,
    /// The last term of the current pass.
    last_term: Term,
    /// The size of the blocks of all terms.
    pub byte_count: usize,
}

impl<'a> UnindexedRuns<'a> {
    pub async fn analyze_rows(
        context: &'a BuildContext<'a>,
        path: &'a str,
        field: &'a TextField,
    ) -> Result<Self, RunError> {
        let mut runs = Self { context, path, field, batches: vec![], last_term: 0, byte_count: 0 };
        runs.run_pass(0, 0).await?;
        Ok(runs)
    }

    /// Sets the length of each analyzed row, by new ordinal.
    pub fn copy_lengths(&self, lengths: &mut [Option<u32>]) {
        for batch in &self.batches {
            for (&ordinal, &length) in batch.new_ordinals.iter().zip(&batch.lengths) {
                lengths[ordinal as usize] = length;
            }
        }
    }

    /// Returns the blocks that overlap `range`. Successive ranges must ascend.
    pub async fn read_range(&mut self, range: TermRange) -> Result<Vec<MergeInput<'_>>, RunError> {
        let (first_term, last_term) = range.get_terms().into_inner();
        if last_term > self.last_term {
            self.run_pass(first_term, last_term).await?;
        }
        let inputs = self.batches.iter().flat_map(|batch| {
            batch.blocks[batch.find_blocks(first_term, last_term)].iter().map(|encoded| {
                let (block, positions) =
                    (TermBlock::decode(&encoded.postings)?, &encoded.positions);
                Ok(MergeInput { block, positions, new_ordinals: &batch.new_ordinals })
            })
        });
        inputs.collect::<Result<_, DecodeError>>().map_err(RunError::from_memory_corruption)
    }

    /// Keeps the terms from `first_term` to `min_last_term`, and as many more as fit.
    #[lantern_runtime::boxed_future]
    async fn run_pass(&mut self, first_term: Term, min_last_term: Term) -> Result<(), RunError> {
        let (context, mut kept_bytes) = (self.context, 0);
        let min_last_term =
            min_last_term.max(first_term.saturating_add(Term::MAX / MAX_PASS_COUNT));
        (self.batches, self.last_term, self.byte_count) = (Vec::new(), Term::MAX, 0);
        for (input_index, input) in context.inputs.iter().enumerate() {
            if !input.data.lacks_index(context.schema, self.field.id) {
                continue;
            }
            let ordinals = context.list_live_ordinals(input_index);
            for ordinals in input.data.split_into_batches(&ordinals, context.read_options).await? {
                let mut batch = self.analyze_batch(input_index, ordinals).await?;
                self.byte_count += batch.retain_terms(0, Term::MAX);
                kept_bytes += batch.retain_terms(first_term, self.last_term);
                self.batches.push(batch);
                while MAX_PASS_BYTES.is_exceeded_by(kept_bytes) && self.last_term > min_last_term {
                    self.last_term -= (self.last_term - min_last_term).div_ceil(8);
                    let batches = self.batches.iter_mut();
                    kept_bytes =
                        batches.map(|batch| batch.retain_terms(first_term, self.last_term)).sum();
                }
            }
        }
        Ok(())
    }

    async fn analyze_batch(
        &self,
        input_index: usize,
        ordinals: &[u32],
    ) -> Result<AnalyzedBatch, RunError> {
        let BuildContext { schema, inputs, row_maps, read_options, .. } = self.context;
        let mut texts = Vec::with_capacity(ordinals.len());
        for row in inputs[input_index].data.get_rows(schema, ordinals, &[], *read_options).await? {
            let text = row.analyze_field(self.path, self.field);
            texts.push(text.map_err(RunError::from_memory_corruption)?);
            yield_if_due().await;
        }
        let lengths = Vec::from_iter(texts.iter().map(|text| Some(text.as_ref()?.get_length())));
        let rows = (0..).zip(&texts).filter_map(|(index, text)| Some((index, text.as_ref()?)));
        let (rows, row_lengths) =
            (InvertedRows::new(&Vec::from_iter(rows)), RowLengths::new(&lengths));
        let mut blocks = Vec::new();
        for range in TermRange::split(1) {
            for block in TermMerger::new(range, &rows, &[], &row_lengths) {
                blocks.push(block.map_err(|(_, cause)| RunError::from_memory_corruption(cause))?);
                yield_if_due().await;
            }
        }
        let map = &row_maps[input_index];
        let new_ordinals = ordinals.iter().map(|&ordinal| map[ordinal as usize]).collect();
        Ok(AnalyzedBatch { new_ordinals, lengths, blocks })
    }
}
