//! Decodes format versions 1 to 4 of the snapshot state, which are positional.
//!
//! From version 2, the logical size of each run follows the state. If any run has an overlay, the
//! overlay size of each run follows those.

use std::sync::Arc;

use lantern_encoding::MalformedValue;
use lantern_run::{
    LogicalSize, OverlaySize, PartSummary, RunReference, RunReferenceV1, TenantSchemaV1,
};

use super::{StoredRun, StoredState};

/// Decodes version 2, 3 or 4.
pub(super) fn decode_state_v2(encoded: &[u8]) -> Result<StoredState, MalformedValue> {
    let ((mut state, logical_sizes), remainder): ((StoredState, Vec<LogicalSize>), _) =
        postcard::take_from_bytes(encoded)?;
    if logical_sizes.len() != state.runs.len() {
        return Err(MalformedValue("the counts of runs and of logical sizes differ".into()));
    }
    for (run, size) in state.runs.iter_mut().zip(logical_sizes) {
        run.reference.summary.logical_size = size;
    }
    if !remainder.is_empty() {
        let sizes: Vec<OverlaySize> = postcard::from_bytes(remainder)?;
        state.runs.iter_mut().zip(sizes).for_each(|(run, size)| run.overlay_size = size);
    }
    Ok(state)
}

/// Version 1 has another schema, other run references, and no logical sizes.
pub(super) fn decode_state_v1(encoded: &[u8]) -> Result<StoredState, MalformedValue> {
    let (schema, request_horizon_ms, runs, marks): (TenantSchemaV1, _, Vec<_>, _) =
        postcard::from_bytes(encoded)?;
    let convert_run = |(reference, dead_row_count, dead_edge_count): (RunReferenceV1, _, _)| {
        let mut reference = RunReference::from(reference);
        reference.summary.logical_size = estimate_logical_size(&reference.summary);
        StoredRun {
            reference,
            dead_row_count,
            dead_edge_count,
            overlay_size: OverlaySize::default(),
        }
    };
    let runs = runs.into_iter().map(convert_run).collect();
    Ok(StoredState {
        schema: Arc::new(schema.into()),
        request_horizon_ms,
        runs,
        marks,
        marks_base: None,
    })
}

/// A run of Lantern 0.1 is about 1.22 times its data, and a typical edge has 20 bytes. The next
/// merge of the run replaces this estimate.
fn estimate_logical_size(summary: &PartSummary) -> LogicalSize {
    let total_bytes =
        (summary.byte_count.saturating_sub(summary.request_bytes) as f64 / 1.22) as u64;
    let edge_bytes = match summary.row_count {
        0 => total_bytes,
        _ => (20 * u64::from(summary.edge_count)).min(total_bytes / 2),
    };
    LogicalSize {
        row_bytes: total_bytes - edge_bytes,
        edge_bytes,
        max_row_bytes: summary.byte_count,
    }
}

#[cfg(test)]
mod tests {
    use lantern_encoding::samples::check_stored_samples;

    use super::*;

    #[test]
    fn released_encodings_are_unchanged() {
        check_stored_samples(include_str!("encoding_samples.json"), "StoredState", |bytes| {
            decode_state_v2(&bytes[1..]).unwrap()
        });
    }
}
