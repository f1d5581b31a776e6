//! Merges the text indexes of a build's inputs.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_cache::ReadOptions;
use lantern_index::text::{
    InvertedRows, Inverter, MergeInput, RowLengths, TermBlock, TermMerger, TermRange,
};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::TextIndex;
use super::unindexed::UnindexedRuns;
use crate::field_section::{append_field_index, load_field_index};
use crate::{BuildContext, DEAD_ORDINAL, FieldId, PartData, Run, RunError, RunWriter, TextField};

/// The input bytes that one step merges. Small enough that the output stays in the CPU caches.
const RANGE_BYTES: Threshold = Threshold::new(4 << 20, 256..=2048);

/// Analyzing this many typical rows takes about 0.2 ms.
const ROWS_PER_YIELD: usize = 16;

/// Writes the section's blocks and returns its header.
pub(crate) async fn build_section(
    context: &BuildContext<'_>,
    writer: &mut RunWriter,
) -> Result<Vec<u8>, RunError> {
    let mut header = Vec::new();
    for (path, field) in Vec::from_iter(context.schema.iterate_text_fields()) {
        if let Some(index) = build_index(context, path, field, writer).await? {
            append_field_index(&mut header, field.id, &index);
        }
    }
    Ok(header)
}

/// An input run that has the field.
struct RunInput<'a> {
    run: &'a Run,
    index: Arc<TextIndex>,
    lengths: RowLengths,
    new_ordinals: &'a [u32],
}

impl<'a> RunInput<'a> {
    async fn open(
        context: &'a BuildContext<'a>,
        input_index: usize,
        field_id: FieldId,
    ) -> Result<Option<Self>, RunError> {
        let options = context.read_options;
        let Some(run) = context.inputs[input_index].data.get_run() else { return Ok(None) };
        let Some(index) = load_field_index::<TextIndex>(run, field_id, options).await? else {
            return Ok(None);
        };
        let lengths =
            RowLengths::decode(run.read_block(index.lengths, options).await?, run.get_row_count())
                .map_err(|cause| run.report_corruption(cause))?;
        Ok(Some(Self { run, index, lengths, new_ordinals: &context.row_maps[input_index] }))
    }

    /// Returns the postings block and the positions block of each term block that overlaps `range`.
    async fn read_range(
        &self,
        range: TermRange,
        options: ReadOptions,
    ) -> Result<Vec<Bytes>, RunError> {
        let addresses: Vec<_> = (self.index.find_blocks(range.get_terms()))
            .flat_map(|index| [self.index.postings[index], self.index.positions[index]])
            .collect();
        self.run.read_blocks(&addresses, options).await
    }

    fn count_bytes(&self) -> u64 {
        let blocks = self.index.postings.iter().chain(self.index.positions.iter());
        blocks.map(|address| u64::from(address.length)).sum()
    }
}

/// Returns `None` if no row has the field.
async fn build_index(
    context: &BuildContext<'_>,
    path: &str,
    field: &TextField,
    writer: &mut RunWriter,
) -> Result<Option<TextIndex>, RunError> {
    let field_id = field.id;
    let openings = (0..context.inputs.len()).map(|index| RunInput::open(context, index, field_id));
    let runs: Vec<RunInput> = try_join_all(openings).await?.into_iter().flatten().collect();
    let (mut lengths, rows) = collect_rows(context, field_id, &runs).await?;
    let mut unindexed_runs = UnindexedRuns::analyze_rows(context, path, field).await?;
    unindexed_runs.copy_lengths(&mut lengths);
    let mut index = TextIndex::default();
    lengths.iter().for_each(|&length| index.statistics.add_row(length));
    if index.statistics.row_count == 0 {
        return Ok(None);
    }
    let lengths = RowLengths::new(&lengths);
    index.lengths = writer.write_block(lengths.get_bytes()).await?;

    // A corrupt directory must not cause more steps than the size of the run allows.
    let count_bytes =
        |input: &RunInput| input.count_bytes().min(input.run.get_reference().summary.byte_count);
    let input_bytes =
        runs.iter().map(count_bytes).sum::<u64>() as usize + unindexed_runs.byte_count;
    let range_count = input_bytes.div_ceil(RANGE_BYTES.get_limit_for(input_bytes));
    for range in TermRange::split(range_count as u32) {
        let reads = runs.iter().map(|input| input.read_range(range, context.read_options));
        let blocks = try_join_all(reads).await?;
        let (mut inputs, mut input_runs) = (Vec::new(), Vec::new());
        for (RunInput { run, new_ordinals, .. }, blocks) in runs.iter().zip(&blocks) {
            for [postings, positions] in blocks.as_chunks().0 {
                let block =
                    TermBlock::decode(postings).map_err(|cause| run.report_corruption(cause))?;
                inputs.push(MergeInput { block, positions, new_ordinals });
                input_runs.push(run);
            }
        }
        inputs.extend(unindexed_runs.read_range(range).await?);
        let report = |(input_index, cause): (usize, _)| match input_runs.get(input_index) {
            Some(run) => run.report_corruption(cause),
            None => RunError::from_memory_corruption(cause),
        };
        for block in Box::new(TermMerger::new(range, &rows, &inputs, &lengths)) {
            let block = block.map_err(report)?;
            index.first_terms.push(block.first_term);
            index.postings.0.push(writer.write_block(&block.postings).await?);
            index.positions.0.push(writer.write_payload_block(&block.positions).await?);
            yield_if_due().await;
        }
    }
    Ok(Some(index))
}

/// Returns the length of the field by new ordinal, and the postings of the rows in memory.
async fn collect_rows(
    context: &BuildContext<'_>,
    field_id: FieldId,
    runs: &[RunInput<'_>],
) -> Result<(Vec<Option<u32>>, InvertedRows), RunError> {
    let mut lengths = vec![None; context.row_sources.len()];
    for input in runs {
        for (&ordinal, old_ordinal) in input.new_ordinals.iter().zip(0..) {
            if ordinal != DEAD_ORDINAL {
                lengths[ordinal as usize] = input.lengths.find_length(old_ordinal);
            }
        }
    }
    let mut texts = Vec::new();
    for (source, ordinal) in context.row_sources.iter().zip(0..) {
        if let PartData::Memory(part) = &context.inputs[source.input_index as usize].data
            && let Some(text) =
                part.get_row(source.ordinal)?.get_analyzed_text(context.schema, field_id)?
        {
            lengths[ordinal as usize] = Some(text.get_length());
            texts.push((ordinal, text));
            // A row that no query has seen is analyzed here.
            if texts.len() % ROWS_PER_YIELD == 0 {
                yield_if_due().await;
            }
        }
    }
    let mut inverter = Inverter::new(&texts);
    while inverter.run_step() {
        yield_if_due().await;
    }
    Ok((lengths, inverter.finish()))
}
