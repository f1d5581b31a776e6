//! Builds one run from parts of a view, within the node's memory and CPU time.

use lantern_bucket::Priority;
use lantern_run::{BuildOptions, Destination};
use lantern_scheduler::{Class, MemoryUse, TaskSize, WorkContext};
use lantern_snapshot::{MergeOutput, PartId, PartStatistics};

use crate::{
    error::Result,
    memory::{estimate_build_memory, get_output_buffer_bytes},
    merges::MergeSize,
    record::redact_outcome,
    scope::TenantScope,
    view::View,
};

/// See [`BuildOptions::max_dead_file_fraction`], which must be `None` for the parts of another tenant.
#[lantern_runtime::boxed_future]
pub(crate) async fn merge_parts(
    scope: &TenantScope,
    view: &View,
    part_ids: Vec<PartId>,
    destination: Destination,
    max_dead_file_fraction: Option<f64>,
) -> Result<MergeOutput> {
    let is_stored = matches!(destination, Destination::Bucket { .. });
    // The horizon must rise in the manifest write that drops the ids, so a freeze drops none.
    let drop_requests_before_ms =
        if is_stored { scope.get_context().get_request_cutoff_ms() } else { 0 };
    let class = match destination {
        Destination::Bucket { priority: Priority::Background, .. } => Class::Merge,
        _ => Class::Checkpoint,
    };
    let word_paths = scope.get_word_paths().list_paths();
    let max_buffer_bytes = scope.get_context().ledger.get_max_build_buffer_bytes();
    let memory_bytes =
        estimate_build_memory(&view.snapshot, &part_ids, !word_paths.is_empty(), max_buffer_bytes)
            .await?;
    let memory_use = if class == Class::Merge { MemoryUse::Merge } else { MemoryUse::Checkpoint };
    let _memory = scope.get_context().ledger.reserve_build(memory_use, memory_bytes).await;
    // Within a tenant, the oldest task runs first. A short merge must not wait for a long one.
    let merge_size = (class == Class::Merge).then(|| MergeSize::estimate(scope, view, &part_ids));
    let size = match merge_size.is_some_and(|size| size.is_short) {
        true => TaskSize::Short,
        false => TaskSize::Unbounded,
    };
    let deadline = merge_size.map(|size| scope.get_runtime().now() + size.estimate_duration());
    let options = BuildOptions {
        destination,
        drop_requests_before_ms,
        replace_outcome: redact_outcome,
        word_paths,
        max_code_buffer_bytes: max_buffer_bytes as usize,
        max_output_buffer_bytes: get_output_buffer_bytes(max_buffer_bytes) as usize,
        max_dead_file_fraction,
        write_version: scope.get_context().get_write_version(),
    };
    let (view, prepares_runs) = (view.clone(), scope.is_recently_searched());
    let build = async move {
        let merge = view.snapshot.merge_parts(&part_ids, &options).await?;
        for run in merge.list_runs().filter(|_| prepares_runs) {
            // A search repeats a read that has failed, and reports its own error.
            let _ = run.prepare_for_search(view.snapshot.get_schema()).await;
        }
        Ok(merge)
    };
    let context = WorkContext { deadline, ..WorkContext::new(class, scope.get_tenant_key()) };
    scope.spawn_with_context(context, size, build).abort_on_drop().await
}

/// Divides `parts` into groups of similar size, about `group_bytes` each.
pub(crate) fn group_parts(mut parts: Vec<&PartStatistics>, group_bytes: u64) -> Vec<Vec<PartId>> {
    let total_bytes: u64 = parts.iter().map(|part| part.summary.byte_count).sum();
    let group_count = (total_bytes.div_ceil(group_bytes) as usize).min(parts.len());
    let mut groups = vec![(0, Vec::new()); group_count];
    parts.sort_by_key(|part| std::cmp::Reverse(part.summary.byte_count));
    for part in parts {
        if let Some((bytes, part_ids)) = groups.iter_mut().min_by_key(|(bytes, _)| *bytes) {
            *bytes += part.summary.byte_count;
            part_ids.push(part.id);
        }
    }
    groups.into_iter().map(|(_, part_ids)| part_ids).collect()
}
