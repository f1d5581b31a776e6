//! Selects the quantizer of each vector field of a new run.
//!
//! A run *inherits* the quantizer of an input, or of another run of the tenant, if that still fits its
//! vectors: see [`Quantizer::fits_sample`]. The codes of each input with the same quantizer and layout are then
//! copied, and its rows are not read for them. Otherwise the run trains a quantizer and encodes all vectors.
//!
//! An inherited quantizer is derived from vectors that may have been deleted since, and the centroid of
//! a list of one vector is that vector. So it is passed on only where dead rows of row files may be, and
//! [`crate::PartSummary::has_inherited_quantizer`] makes each erasure rewrite the run.

use std::cmp::Reverse;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_index::vector::{NormBounds, Quantizer, Trainer, select_sample_indexes};
use lantern_scheduler::yield_if_due;

use super::VectorIndex;
use super::bounds::GapDirectory;
use super::chunks::CodeLayout;
use super::inputs::{VectorInputs, borrow_vectors};
use crate::{BuildContext, BuildOptions, Run, RunError, VectorField};

/// The number of distinct quantizers that a build tests before it trains one.
const MAX_CANDIDATE_COUNT: usize = 3;

/// A vector field that rows of the new run have.
pub(crate) struct FieldPlan {
    pub(super) field: VectorField,
    pub(super) rows: FixedBitSet,
    pub(super) quantizer: Quantizer,
    is_quantizer_inherited: bool,
    /// By input index, the inputs whose codes are copied.
    pub(super) copied_inputs: Vec<Option<CopiedInput>>,
}

pub(super) struct CopiedInput {
    pub index: Arc<VectorIndex>,
    pub norm_bounds: NormBounds,
    /// `None` if it has a single list.
    pub gaps: Option<Arc<GapDirectory>>,
    /// The number of its vectors that the new run has.
    pub vector_count: usize,
}

impl FieldPlan {
    pub fn is_quantizer_inherited(&self) -> bool {
        self.is_quantizer_inherited
    }
}

#[lantern_runtime::boxed_future]
pub(crate) async fn plan_fields(
    context: &BuildContext<'_>,
    options: &BuildOptions,
) -> Result<Vec<FieldPlan>, RunError> {
    let mut plans = Vec::new();
    for (name, &field) in Vec::from_iter(context.schema.iterate_vector_fields()) {
        let inputs = VectorInputs::open(context, name, &field).await?;
        let mut rows = inputs.find_rows();
        inputs.insert_derived_rows(&mut rows).await?;
        let ordinals: Vec<u32> = rows.ones().map(|ordinal| ordinal as u32).collect();
        if ordinals.is_empty() {
            continue;
        }
        plans.push(match inherit_quantizer(&inputs, &ordinals, options).await? {
            Some((quantizer, copied_inputs)) => {
                FieldPlan { field, rows, quantizer, is_quantizer_inherited: true, copied_inputs }
            }
            None => {
                let (quantizer, copied_inputs) =
                    (train_quantizer(&inputs, &ordinals).await?, Vec::new());
                FieldPlan { field, rows, quantizer, is_quantizer_inherited: false, copied_inputs }
            }
        });
    }
    Ok(plans)
}

/// Returns a quantizer that fits the new rows `ordinals`, and the inputs that have it.
async fn inherit_quantizer(
    inputs: &VectorInputs<'_>,
    ordinals: &[u32],
    options: &BuildOptions,
) -> Result<Option<(Quantizer, Vec<Option<CopiedInput>>)>, RunError> {
    let context = inputs.context;
    // The vectors of a pending field are JSON, which a patch can change without its codes.
    if options.max_dead_file_fraction.is_none()
        || context.schema.vectors.get(inputs.name) != Some(inputs.field)
    {
        return Ok(None);
    }
    let mut copied_inputs = list_copyable_inputs(inputs, ordinals).await?;
    let mut indexes =
        Vec::from_iter(copied_inputs.iter().flatten().map(|input| input.index.clone()));
    for run in context.other_runs {
        // Another run only saves time, so the build neither waits for its header nor fails with it.
        if has_current_generation(context, run) && run.get_header_bytes() > 0 {
            let index = VectorIndex::load(run, inputs.field, context.read_options).await;
            indexes.extend(index.ok().flatten());
        }
    }
    let mut candidates: Vec<&Quantizer> = Vec::new();
    for quantizer in indexes.iter().rev().map(|index| &index.quantizer) {
        if quantizer.suits_vector_count(ordinals.len()) && !candidates.contains(&quantizer) {
            candidates.push(quantizer);
        }
    }
    // The best candidate saves the most encoding now, or else lasts through the most merges.
    candidates.sort_by_cached_key(|&quantizer| {
        let sources =
            copied_inputs.iter().flatten().filter(|input| input.index.quantizer == *quantizer);
        Reverse((
            sources.map(|input| input.vector_count).sum::<usize>(),
            quantizer.get_list_count(),
        ))
    });
    candidates.truncate(MAX_CANDIDATE_COUNT);
    let sample_counts = candidates.iter().map(|quantizer| quantizer.get_fit_sample_count());
    let sample = select_sample_indexes(sample_counts.max().unwrap_or(0), ordinals.len());
    let sample = inputs.read_vectors(&Vec::from_iter(sample.iter().map(|&i| ordinals[i]))).await?;
    for quantizer in candidates {
        yield_if_due().await;
        if quantizer.fits_sample(&borrow_vectors(&sample)) {
            // Only its vectors can give an input of the earlier layout the precision of the new one.
            let layout = CodeLayout::for_write_version(options.write_version);
            for input in &mut copied_inputs {
                input.take_if(|input| {
                    input.index.quantizer != *quantizer || input.index.chunks.get_layout() != layout
                });
            }
            return Ok(Some((quantizer.clone(), copied_inputs)));
        }
    }
    Ok(None)
}

/// A copy of a tenant starts a new generation, and so inherits nothing from its source.
fn has_current_generation(context: &BuildContext, run: &Run) -> bool {
    run.get_reference().drop_generation == context.schema.get_drop_generation()
}

/// Returns, by input index, the inputs whose codes are valid in a run with their quantizer.
async fn list_copyable_inputs(
    inputs: &VectorInputs<'_>,
    ordinals: &[u32],
) -> Result<Vec<Option<CopiedInput>>, RunError> {
    let context = inputs.context;
    let mut vector_counts = vec![0; context.inputs.len()];
    for &ordinal in ordinals {
        vector_counts[context.row_sources[ordinal as usize].input_index as usize] += 1;
    }
    let mut copied_inputs = Vec::new();
    for (input_index, vector_count) in vector_counts.into_iter().enumerate() {
        copied_inputs.push(None);
        if let Some(run) = context.inputs[input_index].data.get_run()
            && let Some(index) = inputs.indexes[input_index].clone()
            && has_current_generation(context, run)
            && vector_count > 0
        {
            let norm_bounds =
                index.load_norm_bounds(run, inputs.field, context.read_options).await?;
            let gaps = index.load_gap_directory(run, inputs.field, context.read_options).await?;
            let list_count = index.quantizer.get_list_count();
            let extent_count = norm_bounds.list_extents.as_ref().map_or(0, |extents| extents.len());
            // Only the vectors can give the bounds that a run of an earlier release lacks.
            if (list_count == 1 || gaps.is_some())
                && (!index.quantizer.needs_max_norm() || extent_count == list_count)
            {
                copied_inputs[input_index] =
                    Some(CopiedInput { index, norm_bounds, gaps, vector_count });
            }
        }
    }
    Ok(copied_inputs)
}

/// Returns the result of [`Trainer::finish`] for the new rows `ordinals`.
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
        yield_if_due().await;
    }
    while trainer.run_step() {
        yield_if_due().await;
    }
    Ok(trainer.finish())
}
