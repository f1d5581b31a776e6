//! Decides which row files of a merge's inputs its output references, and where the other rows go.
//!
//! A merge measures how much of each file is still live, and reuses the file unless its dead
//! fraction exceeds [`BuildOptions::max_dead_file_fraction`]. So the same merge that lowers the run
//! count also cleans the files that are worth it, and leaves the others alone.
//!
//! A row is *copied* if its file is not reused, if it is in memory or in the payload of a small run,
//! or if it changes: it has a bulk patch, or its run is older than a change of the schema. The copied
//! rows form one new file. If they are too few to be worth a PUT, they go to the run's own payload.
//!
//! A copy of a tenant starts a new drop generation, so no merge reuses a file of its source. Its
//! cleaning depends on that: it looks for the source's dead rows only in the runs of its first state.

use std::cmp::Reverse;
use std::sync::Arc;

use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::directory::{FileRow, RowDirectory};
use super::read::load_directory;
use crate::{BuildContext, BuildOptions, PartData, RowFile, RowSource, Run, RunError};

/// Fewer bytes of rows are not worth a PUT of their own, and the next merge copies them.
const MIN_ROW_FILE_BYTES: Threshold = Threshold::new(1 << 20, 1..=2048);
/// A merge copies the smallest files beyond this count. That bounds the size of a manifest, and the
/// number of objects from which a scan reads at once.
const MAX_REUSED_FILE_COUNT: Threshold = Threshold::new(128, 1..=4);
/// Finding the entries of this many rows takes about 0.1 ms.
const ROWS_PER_YIELD: usize = 1024;

/// An input run with row files that the output may reuse.
struct ReusableInput<'a> {
    run: &'a Run,
    directory: Arc<RowDirectory>,
    /// By the input's file number, that of the output if it reuses the file.
    new_file_numbers: Vec<Option<usize>>,
}

/// The rows of one file that the output can take from it.
#[derive(Clone, Copy, Default)]
struct FileUsage {
    row_count: u32,
    byte_count: u64,
}

#[derive(Default)]
pub(super) struct FilePlan<'a> {
    /// By input index.
    inputs: Vec<Option<ReusableInput<'a>>>,
    /// In the order of the output's file numbers, which start at 1.
    pub reused_files: Vec<RowFile>,
    /// The encoded groups of each of `reused_files`.
    pub reused_groups: Vec<bytes::Bytes>,
    /// See [`crate::PartSummary::unused_row_bytes`].
    pub unused_bytes: u64,
    /// The estimated size of the new file, if the copied rows get one.
    pub new_file_bytes: Option<u64>,
}

impl<'a> FilePlan<'a> {
    pub async fn create(
        context: &BuildContext<'a>,
        options: &BuildOptions,
    ) -> Result<Self, RunError> {
        let mut plan = Self::default();
        plan.inputs.resize_with(context.inputs.len(), || None);
        if context.is_in_memory {
            return Ok(plan);
        }
        let (mut candidates, mut copied_bytes) = (Vec::new(), 0);
        for (input_index, input) in context.inputs.iter().enumerate() {
            let run = match &input.data {
                _ if input.dead_rows.is_full() => continue,
                PartData::Run(run) if run.get_reference().get_version() > 1 => run,
                data => {
                    let (summary, live_count) =
                        (data.get_summary(), input.dead_rows.count_zeroes(..));
                    let mean_bytes =
                        summary.logical_size.row_bytes / u64::from(summary.row_count.max(1));
                    copied_bytes =
                        mean_bytes.saturating_mul(live_count as u64).saturating_add(copied_bytes);
                    continue;
                }
            };
            let directory = load_directory(run, context.read_options).await?;
            let (usages, live_bytes) =
                measure_files(run, &directory, input.dead_rows.zeroes()).await?;
            copied_bytes = copied_bytes.saturating_add(live_bytes);
            let reference = run.get_reference();
            let Some(max_dead_fraction) = (options.max_dead_file_fraction)
                .filter(|_| reference.drop_generation == context.schema.get_drop_generation())
            else {
                continue;
            };
            for (file_number, file) in (1..).zip(&reference.row_files) {
                let (usage, file_bytes) = (usages[file_number], file.count_bytes());
                let unused_bytes = match usage.row_count == directory.files[file_number].row_count {
                    true => 0,
                    false => file_bytes.saturating_sub(usage.byte_count).max(1),
                };
                if usage.row_count > 0
                    && unused_bytes as f64 <= max_dead_fraction * file_bytes as f64
                {
                    candidates.push((usage.byte_count, unused_bytes, input_index, file_number));
                }
            }
            let new_file_numbers = vec![None; directory.files.len()];
            plan.inputs[input_index] = Some(ReusableInput { run, directory, new_file_numbers });
        }

        candidates.sort_by_key(|(live_bytes, ..)| Reverse(*live_bytes));
        candidates.truncate(MAX_REUSED_FILE_COUNT.get_limit_for(candidates.len()));
        for (live_bytes, unused_bytes, input_index, file_number) in candidates {
            let input =
                plan.inputs[input_index].as_mut().expect("a candidate has a reusable input");
            plan.reused_files.push(input.run.get_reference().row_files[file_number - 1].clone());
            plan.reused_groups.push(input.directory.files[file_number].header.clone());
            input.new_file_numbers[file_number] = Some(plan.reused_files.len());
            plan.unused_bytes += unused_bytes;
            copied_bytes -= live_bytes;
        }
        plan.new_file_bytes =
            MIN_ROW_FILE_BYTES.is_reached_by(copied_bytes as usize).then_some(copied_bytes);
        Ok(plan)
    }

    /// Returns the location of a row in the output, or `None` if it is copied.
    pub fn find_reused_row(&self, source: RowSource) -> Option<FileRow> {
        let input = self.inputs[source.input_index as usize].as_ref()?;
        let FileRow { file_number, row_index } = input.directory.find_file_row(source.ordinal);
        let row = FileRow { file_number: input.new_file_numbers[file_number]?, row_index };
        (!input.run.get_overlay().contains_row(source.ordinal)).then_some(row)
    }
}

/// Returns the usage of each file by the unpatched ones among `live_ordinals`, and the stored size
/// of all of them.
async fn measure_files(
    run: &Run,
    directory: &RowDirectory,
    live_ordinals: impl Iterator<Item = usize>,
) -> Result<(Vec<FileUsage>, u64), RunError> {
    let (mut usages, mut live_bytes) = (vec![FileUsage::default(); directory.files.len()], 0);
    let mut cursor = directory.create_cursor();
    for (count, ordinal) in (1..).zip(live_ordinals) {
        let entry =
            cursor.find_entry(ordinal as u32).map_err(|cause| run.report_corruption(cause))?;
        let byte_count = entry.estimate_stored_bytes() as u64;
        live_bytes += byte_count;
        if !run.get_overlay().contains_row(ordinal as u32) {
            usages[entry.file_number].row_count += 1;
            usages[entry.file_number].byte_count += byte_count;
        }
        if count % ROWS_PER_YIELD == 0 {
            yield_if_due().await;
        }
    }
    Ok((usages, live_bytes))
}
