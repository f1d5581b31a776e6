//! Builds the suffix dictionary of a run, for the groups of long strings that fill a block of its
//! main dictionary. It merges those of the inputs, and reads the rows of the groups that an input lacks.

use std::collections::BTreeSet;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_index::attribute::{
    Block, BlockWriter, STRING_PREFIX_BYTES, StringGroup, collect_path_values,
};
use lantern_index::bitmap::compute_complement;
use lantern_scheduler::yield_if_due;

use super::build::{MAX_BATCH_KEY_BYTES, Output, Source, merge_sources};
use super::path_index::parse_fields;
use super::{Directory, PathIndex, SuffixDictionary};
use crate::{BuildContext, PartData, Row, RunError, RunWriter, SectionId};

/// A run gets no suffix dictionary if the keys from its rows take more memory than this, or if one of
/// those rows is larger than [`MAX_PARSED_ROW_BYTES`]. Queries then read the rows of a group to order them.
const MAX_INVERTED_BYTES: usize = 64 << 20;
const MAX_PARSED_ROW_BYTES: usize = 1 << 20;

/// Returns the groups in which two blocks of `directory` start.
fn list_large_groups(directory: &Directory) -> Vec<StringGroup> {
    let groups =
        Vec::from_iter(directory.separators.iter().filter_map(|key| StringGroup::from_key(key)));
    let repetitions = groups.chunk_by(PartialEq::eq).filter(|repetitions| repetitions.len() > 1);
    repetitions.map(|repetitions| repetitions[0].clone()).collect()
}

fn split_by_path(groups: &[StringGroup]) -> impl Iterator<Item = &[StringGroup]> {
    groups.chunk_by(|left, right| left.get_encoded_path() == right.get_encoded_path())
}

/// `directory` is that of the new run's main dictionary.
#[lantern_runtime::boxed_future]
pub(super) async fn build_suffixes(
    context: &BuildContext<'_>,
    directory: &Directory,
    writer: &mut RunWriter,
) -> Result<Option<SuffixDictionary>, RunError> {
    let groups = list_large_groups(directory);
    if groups.is_empty() || context.is_in_memory {
        return Ok(None);
    }
    let options = context.read_options;
    let mut sources = Vec::new();
    let mut inverter = Inverter::default();
    for (input, row_map) in context.inputs.iter().zip(context.row_maps) {
        let live_rows = compute_complement(&input.dead_rows);
        if live_rows.is_clear() {
            continue;
        }
        let mut stored_digests = BTreeSet::new();
        let mut missing_groups = Vec::new();
        let mut missing_rows = FixedBitSet::with_capacity(live_rows.len());
        for path_groups in split_by_path(&groups) {
            let path = path_groups[0].get_path();
            let index =
                PathIndex::open(&input.data, context.schema, path, &live_rows, options).await?;
            let stored_groups = index.open_suffixes().map_or(&[][..], |(_, groups)| groups);
            let mut missing_ranges = Vec::new();
            for group in path_groups {
                if stored_groups.binary_search(group).is_ok() {
                    stored_digests.insert(group.compute_digest());
                } else {
                    missing_ranges.push(group.get_value_range());
                    missing_groups.push(group.clone());
                }
            }
            if !missing_ranges.is_empty() {
                missing_rows.union_with(&index.find_rows(&missing_ranges).await?);
            }
        }
        if let Some(run) = input.data.get_run().filter(|_| !stored_digests.is_empty()) {
            let directory = run.get_section::<Directory>(SectionId::Attribute, options).await?;
            let suffixes =
                directory.suffixes.as_ref().expect("stored_digests are of this dictionary");
            sources.push(Source::from_suffixes(
                run,
                &suffixes.directory,
                row_map,
                stored_digests,
                options,
            ));
        }
        let ordinals =
            Vec::from_iter(missing_rows.intersection(&live_rows).map(|ordinal| ordinal as u32));
        let batches = match input.data.get_run() {
            Some(run) => run.split_into_batches(&ordinals, options).await?,
            None => vec![ordinals.as_slice()],
        };
        for batch in batches {
            let rows = input.data.get_rows(context.schema, batch, &[], options).await?;
            for (&ordinal, row) in batch.iter().zip(rows) {
                if row.fields.len() > MAX_PARSED_ROW_BYTES
                    || inverter.block_bytes > MAX_INVERTED_BYTES
                {
                    return Ok(None);
                }
                inverter.add_row(&input.data, &row, row_map[ordinal as usize], &missing_groups)?;
                yield_if_due().await;
            }
        }
    }
    inverter.finish_batch();
    sources.extend(inverter.batches.into_iter().map(Source::from_blocks));
    let mut output = Output { writer, directory: Directory::default() };
    merge_sources(context, sources, &mut output).await?;
    Ok(Some(SuffixDictionary { groups, directory: Arc::new(output.directory) }))
}

/// Turns rows into sorted batches of suffix keys.
#[derive(Default)]
struct Inverter {
    /// The keys of the present batch, each with the new ordinal of its row.
    entries: Vec<(Vec<u8>, u32)>,
    entry_bytes: usize,
    batches: Vec<Vec<Block>>,
    block_bytes: usize,
}

impl Inverter {
    /// Adds the strings of `row` that are in one of the sorted `groups`.
    fn add_row(
        &mut self,
        part: &PartData,
        row: &Row,
        new_ordinal: u32,
        groups: &[StringGroup],
    ) -> Result<(), RunError> {
        let fields = parse_fields(part, row)?;
        let mut remaining_groups = groups;
        while let Some(first) = remaining_groups.first() {
            let path = first.get_encoded_path();
            let values = collect_path_values(&fields, first.get_path());
            for text in values.into_iter().filter_map(|value| value.as_str()) {
                if let Some(group) = StringGroup::from_string(path, text)
                    && remaining_groups.binary_search(&group).is_ok()
                {
                    let key = group.encode_suffix_key(&text.as_bytes()[STRING_PREFIX_BYTES..]);
                    self.entry_bytes += key.len() + size_of::<(Vec<u8>, u32)>();
                    self.entries.push((key, new_ordinal));
                }
            }
            let group_count =
                remaining_groups.partition_point(|group| group.get_encoded_path() == path);
            remaining_groups = &remaining_groups[group_count..];
        }
        if MAX_BATCH_KEY_BYTES.is_reached_by(self.entry_bytes) {
            self.finish_batch();
        }
        Ok(())
    }

    fn finish_batch(&mut self) {
        let mut entries = std::mem::take(&mut self.entries);
        entries.sort_unstable();
        entries.dedup();
        let mut block_writer = BlockWriter::new(entries.len());
        for entries in entries.chunk_by(|left, right| left.0 == right.0) {
            block_writer
                .push(&entries[0].0, &mut Vec::from_iter(entries.iter().map(|entry| entry.1)));
        }
        let blocks = block_writer.finish();
        self.block_bytes += blocks.iter().map(|block| block.bytes.capacity()).sum::<usize>();
        self.batches.push(blocks);
        self.entry_bytes = 0;
    }
}
