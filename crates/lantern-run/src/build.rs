//! Builds one run from any set of parts. Freezing, checkpoints and compaction all use it.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use futures::future::join_all;
use lantern_cache::ReadOptions;
use lantern_threshold::Threshold;

use crate::table::TableWriter;
use crate::{
    DeadEdges, Destination, Direction, MemoryPart, PartData, PartSummary, Run, RunError, RunStore,
    RunWriter, SectionId, TenantSchema, attribute, edges, keys, requests, rows, text, vector,
    words,
};

/// The new ordinal of a row or an edge that was left out.
pub const DEAD_ORDINAL: u32 = u32::MAX;

/// Fewer bytes of request ids than this are not worth the PUT for a run of their own.
const MIN_REQUEST_RUN_BYTES: Threshold = Threshold::new(256 << 10, 1..=512);
/// Nor are ids below this percentage of the size of the rows and edges.
const MIN_REQUEST_RUN_PERCENT: Threshold = Threshold::new(25, 1..=2);

/// Input runs up to this size are downloaded in one GET, instead of one for each section.
const MAX_PREFETCHED_RUN_BYTES: Threshold = Threshold::new(8 << 20, 1..=4096);

/// A part and the marks of what to leave out of it.
#[derive(Clone)]
pub struct BuildInput {
    pub data: PartData,
    pub dead_rows: Arc<FixedBitSet>,
    pub dead_edges: Arc<DeadEdges>,
}

impl BuildInput {
    /// Returns an empty input in place of a run without a live row or edge, which may be damaged.
    fn omit_dead_run(&self) -> Self {
        let has_live_data = !self.dead_rows.is_full()
            || self.dead_edges.outgoing.len() < u64::from(self.data.get_summary().edge_count);
        match self.data {
            PartData::Run(_) if !has_live_data => Self {
                data: PartData::Memory(MemoryPart::new(Vec::new(), &[], &[]).into()),
                dead_rows: Arc::default(),
                dead_edges: Arc::default(),
            },
            _ => self.clone(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct BuildOptions {
    pub destination: Destination,
    /// Drops the UUIDv7 request ids whose timestamp is below this Unix time in milliseconds.
    pub drop_requests_before_ms: u64,
    /// Returns the replacement of a request's outcome, if it needs one.
    pub replace_outcome: fn(&[u8]) -> Option<Vec<u8>>,
    /// The text fields that get a word section even if no input has one.
    pub word_paths: Vec<String>,
    /// The vector codes that may be buffered before they are written.
    pub max_code_buffer_bytes: usize,
    /// The objects that may be filled and uploaded at once. Below 96 MiB, they are smaller.
    pub max_output_buffer_bytes: usize,
    /// The output references each row file of its inputs whose dead fraction is at most this value.
    /// With `None` it shares no object with them, inherits no quantizer, and so keeps none of their dead data.
    pub max_dead_file_fraction: Option<f64>,
    /// The cluster's write version, which decides the formats that the build may use.
    pub write_version: u8,
}

impl BuildOptions {
    /// Returns options that keep the outcomes as they are.
    pub fn new(destination: Destination, drop_requests_before_ms: u64) -> Self {
        Self {
            destination,
            drop_requests_before_ms,
            replace_outcome: |_| None,
            word_paths: Vec::new(),
            max_code_buffer_bytes: usize::MAX,
            max_output_buffer_bytes: usize::MAX,
            max_dead_file_fraction: None,
            write_version: lantern_api::RELEASE_0_5_WRITE_VERSION,
        }
    }
}

/// Where a row of the new run comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowSource {
    pub input_index: u32,
    pub ordinal: u32,
}

/// What a section needs to build itself.
pub struct BuildContext<'a> {
    pub schema: &'a TenantSchema,
    pub inputs: &'a [BuildInput],
    /// The runs besides the inputs from which the output may inherit a quantizer.
    pub other_runs: &'a [Run],
    /// `row_maps[input_index][old ordinal]` is the new ordinal or [`DEAD_ORDINAL`]. The live
    /// entries of each map ascend.
    pub row_maps: &'a [Vec<u32>],
    /// The source of each new row, by new ordinal.
    pub row_sources: &'a [RowSource],
    /// Whether the run is frozen in memory, and will be rebuilt at the next checkpoint.
    pub is_in_memory: bool,
    /// How to read the inputs: at the build's priority and without filling the memory cache.
    pub read_options: ReadOptions,
    pub max_code_buffer_bytes: usize,
    pub write_version: u8,
}

impl BuildContext<'_> {
    pub fn get_row_count(&self) -> u32 {
        self.row_sources.len() as u32
    }

    /// Returns the old ordinals of the rows that the new run takes from an input.
    pub fn list_live_ordinals(&self, input_index: usize) -> Vec<u32> {
        self.inputs[input_index].dead_rows.zeroes().map(|ordinal| ordinal as u32).collect()
    }
}

/// For each input, the new ordinal or [`DEAD_ORDINAL`] by old ordinal.
#[derive(Debug, Default)]
pub struct OrdinalMaps {
    pub rows: Vec<Vec<u32>>,
    pub outgoing_edges: Vec<Vec<u32>>,
    pub incoming_edges: Vec<Vec<u32>>,
}

pub struct BuildOutput {
    /// `None` if nothing in the inputs was live; no object is written then.
    pub run: Option<Run>,
    /// The request ids, if they got a run of their own.
    pub request_run: Option<Run>,
    pub maps: OrdinalMaps,
    /// The newest timestamp among the request ids that were dropped.
    pub request_horizon_ms: Option<u64>,
    /// The size of the new objects, which excludes the reused row files.
    pub written_bytes: u64,
}

/// Merges the live contents of `inputs` into one run, or into two if request ids are a large share.
///
/// Full objects are uploaded while the rest is being built, so memory is bounded by the ordinal
/// maps and a few objects. The output may inherit a vector quantizer from one of `other_runs`, which must
/// belong to the same tenant. After an error or a cancellation, objects that start with the
/// destination's key may exist; nothing references them.
#[lantern_runtime::boxed_future]
pub async fn build_run(
    store: &RunStore,
    schema: &TenantSchema,
    inputs: &[BuildInput],
    other_runs: &[Run],
    options: &BuildOptions,
) -> Result<BuildOutput, RunError> {
    prefetch_small_runs(inputs, options.destination.get_read_options()).await;
    let (request_bytes, data_bytes) = measure_inputs(inputs);
    let has_many_requests = needs_request_run(request_bytes, data_bytes);
    let (Destination::Bucket { key, priority }, true) = (&options.destination, has_many_requests)
    else {
        return build_sections(store, schema, inputs, inputs, other_runs, options).await;
    };
    // Request ids outlive the rows that they wrote. Left together, each rewrite that reclaims dead
    // rows would copy a day's ids again; journal/merge-traffic.md has the figures.
    let key = format!("{key}{REQUEST_RUN_SUFFIX}");
    let destination = Destination::Bucket { key, priority: *priority };
    let request_options = BuildOptions { destination, word_paths: Vec::new(), ..*options };
    let (data, requests) = futures::try_join!(
        Box::pin(build_sections(store, schema, inputs, &[], other_runs, options)),
        Box::pin(build_sections(store, schema, &[], inputs, &[], &request_options)),
    )?;
    Ok(BuildOutput {
        request_run: requests.run,
        request_horizon_ms: requests.request_horizon_ms,
        written_bytes: data.written_bytes + requests.written_bytes,
        ..data
    })
}

/// What follows the key of a build in the key of its second run, which has the request ids.
pub const REQUEST_RUN_SUFFIX: &str = ".requests";

/// Returns whether a build writes `request_bytes` of request ids beside `data_bytes` to a second run.
pub fn needs_request_run(request_bytes: u64, data_bytes: u64) -> bool {
    MIN_REQUEST_RUN_BYTES.is_reached_by(request_bytes as usize)
        && MIN_REQUEST_RUN_PERCENT
            .is_reached_by((request_bytes.saturating_mul(100) / data_bytes.max(1)) as usize)
}

/// Errors are left to the reads of the build.
async fn prefetch_small_runs(inputs: &[BuildInput], options: ReadOptions) {
    let mut downloads = Vec::new();
    for run in inputs.iter().filter_map(|input| input.data.get_run()) {
        if !MAX_PREFETCHED_RUN_BYTES.is_exceeded_by(run.get_reference().summary.byte_count as usize)
        {
            downloads.push(run.prefetch_objects(options.priority));
        }
    }
    join_all(downloads).await;
}

/// Returns the size of the request ids in `inputs`, and of everything else.
fn measure_inputs(inputs: &[BuildInput]) -> (u64, u64) {
    let summaries = inputs.iter().map(|input| input.data.get_summary());
    summaries.fold((0, 0), |(request_bytes, data_bytes), summary| {
        let other_bytes = summary.byte_count.saturating_sub(summary.request_bytes);
        (
            summary.request_bytes.saturating_add(request_bytes),
            other_bytes.saturating_add(data_bytes),
        )
    })
}

/// Builds a run of the rows and edges of `data_inputs` and the request ids of `request_inputs`.
async fn build_sections(
    store: &RunStore,
    schema: &TenantSchema,
    data_inputs: &[BuildInput],
    request_inputs: &[BuildInput],
    other_runs: &[Run],
    options: &BuildOptions,
) -> Result<BuildOutput, RunError> {
    let read_options = options.destination.get_read_options();
    let size_hint = measure_inputs(request_inputs).0.saturating_add(measure_inputs(data_inputs).1);
    let inputs = &Vec::from_iter(data_inputs.iter().map(BuildInput::omit_dead_run));
    let writer = &mut RunWriter::new(
        store.clone(),
        options.destination.clone(),
        size_hint,
        options.max_output_buffer_bytes,
    );
    let mut summary = PartSummary::default();
    let mut maps = OrdinalMaps::default();

    let mut table = TableWriter::new(SectionId::Keys, Some(writer));
    let row_sources;
    (maps.rows, row_sources) = keys::merge_keys(inputs, &mut table, read_options).await?;
    summary.row_count = table.finish_section().await?;

    let context = BuildContext {
        schema,
        inputs,
        other_runs,
        row_maps: &maps.rows,
        row_sources: &row_sources,
        is_in_memory: matches!(options.destination, Destination::Memory),
        read_options,
        max_code_buffer_bytes: options.max_code_buffer_bytes,
        write_version: options.write_version,
    };
    let vector_fields = vector::plan_fields(&context, options).await?;
    summary.has_inherited_quantizer =
        vector_fields.iter().any(|plan| plan.is_quantizer_inherited());
    let create_builder = |field| vector::IndexBuilder::new(&context, field, vector_fields.len());
    let mut vector_builders: Vec<_> = vector_fields.iter().map(create_builder).collect();
    let mut word_builder =
        words::SectionBuilder::new(&context, data_inputs, &options.word_paths).await?;
    let mut entry_sizes = Vec::new();
    rows::build_section(
        &context,
        options,
        &mut vector_builders,
        &mut word_builder,
        &mut entry_sizes,
        &mut summary,
        writer,
    )
    .await?;
    let header = word_builder.finish_section(writer).await?;
    writer.set_section_header(SectionId::Words, header).await?;
    Box::pin(vector::finish_sections(vector_builders, writer)).await?;
    let header = text::build_section(&context, writer).await?;
    writer.set_section_header(SectionId::Text, header).await?;
    let header = attribute::build_section(&context, writer).await?;
    writer.set_section_header(SectionId::Attribute, header).await?;

    for direction in [Direction::Outgoing, Direction::Incoming] {
        let mut table = TableWriter::new(direction.get_section_id(), Some(writer));
        let edge_sizes = edges::merge_edges(
            inputs,
            direction,
            &mut maps,
            &mut summary,
            &mut table,
            read_options,
        );
        entry_sizes.extend(edge_sizes.await?);
        table.finish_section().await?;
    }
    writer.set_section_header(SectionId::Sizes, entry_sizes).await?;
    // The maps of the omitted runs are still empty.
    for (index, input) in data_inputs.iter().enumerate() {
        let &PartSummary { row_count, edge_count, .. } = input.data.get_summary();
        maps.rows[index].resize(row_count as usize, DEAD_ORDINAL);
        maps.outgoing_edges[index].resize(edge_count as usize, DEAD_ORDINAL);
        maps.incoming_edges[index].resize(edge_count as usize, DEAD_ORDINAL);
    }

    let requests_offset = writer.get_byte_count();
    let mut table = TableWriter::new(SectionId::Requests, Some(writer));
    let request_horizon_ms =
        requests::merge_requests(request_inputs, options, &mut summary, &mut table, read_options)
            .await?;
    table.finish_section().await?;
    summary.request_bytes = writer.get_byte_count() - requests_offset;

    let run = match summary.is_empty() {
        true => None,
        false => Some(writer.finish_run(summary, schema.get_drop_generation()).await?),
    };
    Ok(BuildOutput {
        run,
        request_run: None,
        maps,
        request_horizon_ms,
        written_bytes: writer.get_written_bytes(),
    })
}
