//! Combines the data of one snapshot with the request ids of another, without rewriting a run.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use futures::future::try_join_all;
use lantern_run::{CompactString, DeadEdges, PartData, PartSummary, Run, RunError, TenantSchema};
use roaring::RoaringBitmap;

use crate::{Part, Snapshot, edge_marks::EdgeMarks};

pub(crate) fn get_run_key(part: &Part) -> Option<&str> {
    part.data.get_run().map(|run| run.get_reference().key.as_str())
}

/// Returns false only if all rows and edges of `part` are known to be dead.
fn has_live_data(part: &Part) -> bool {
    let dead_edge_count = part.edge_marks.get_resolved().map_or(0, |edges| edges.outgoing.len());
    part.get_live_row_count() > 0 || dead_edge_count < part.data.get_summary().edge_count.into()
}

impl Snapshot {
    /// Returns a snapshot with the rows and edges of `source`, and the position and the request
    /// ids of this one. Neither may have a frozen run, nor request ids in a memory part.
    pub async fn restore_data(
        &self,
        source: &Self,
        schema: Arc<TenantSchema>,
    ) -> Result<Self, RunError> {
        let (mut state, source_parts) = futures::try_join!(self.fork_state(), source.load_parts())?;
        let mut request_parts = std::mem::take(&mut state.parts);
        request_parts.retain(|part| part.data.get_summary().request_count > 0);
        for source_part in source_parts {
            let index =
                request_parts.iter().position(|part| get_run_key(part) == get_run_key(source_part));
            let data = match (index, &source_part.data) {
                (Some(index), _) => request_parts.remove(index).data,
                // Nothing needs this run, so neither its damage nor its dead data reaches the result.
                (None, _) if !has_live_data(source_part) => continue,
                (None, PartData::Run(run)) => PartData::Run(self.hide_requests(run)),
                (None, data) => data.clone(),
            };
            if !data.get_summary().is_empty() {
                let Part { id, data, shared, .. } = state.lineage.create_part(data);
                let dead_edge_count = source_part.shared.dead_edge_count.load(Ordering::Relaxed);
                shared.dead_edge_count.store(dead_edge_count, Ordering::Relaxed);
                shared.field_sizes.load_stored(source_part.shared.field_sizes.get_stored());
                let mut part = Part { id, shared, ..source_part.clone() };
                if let PartData::Run(run) = data {
                    part.replace_run(run);
                }
                state.parts.push(part);
            }
        }
        for request_part in request_parts {
            let mut part = state.lineage.create_part(request_part.data);
            let &PartSummary { row_count, edge_count, .. } = part.data.get_summary();
            let mut ordinals = RoaringBitmap::new();
            ordinals.insert_range(0..edge_count);
            part.mark_rows_dead(0..row_count);
            part.edge_marks =
                EdgeMarks::new(DeadEdges { outgoing: ordinals.clone(), incoming: ordinals });
            part.shared.dead_edge_count.store(edge_count.into(), Ordering::Relaxed);
            state.parts.push(part);
        }
        state.schema = schema;
        Ok(state.into_snapshot())
    }

    /// Returns the keys of the runs in which `source` reads nothing that this snapshot does not read,
    /// and those of their row files that no other run of `source` references.
    pub async fn list_covering_run_keys(
        &self,
        source: &Self,
    ) -> Result<BTreeSet<String>, RunError> {
        let (parts, source_parts) = futures::try_join!(self.load_parts(), source.load_parts())?;
        let mut keys = BTreeSet::new();
        for part in parts {
            if let Some(run) = part.data.get_run()
                && let Some(shared) =
                    source_parts.iter().find(|shared| get_run_key(shared) == get_run_key(part))
                && part.dead_rows.is_subset(&shared.dead_rows)
                && let Some(dead_edges) = part.edge_marks.get_resolved()
                && let Some(source_dead_edges) = shared.edge_marks.get_resolved()
                && dead_edges.outgoing.is_subset(&source_dead_edges.outgoing)
                && run.get_overlay().find_changed_rows(shared.get_overlay_entries()).is_empty()
                && part.data.get_masked_fields(self.get_schema())
                    == shared.data.get_masked_fields(source.get_schema())
            {
                keys.extend(run.get_reference().iterate_file_keys().cloned());
            }
        }
        // A run that is not covered may read other rows of a shared file.
        for run in source_parts.iter().filter_map(|part| part.data.get_run()) {
            if !keys.contains(&run.get_reference().key) {
                run.get_reference().iterate_file_keys().for_each(|key| _ = keys.remove(key));
            }
        }
        Ok(keys)
    }

    /// Returns the first `limit` ids above any `after`, in order. It leaves out the rows that `other`
    /// reads from the same run in the same way, which are equal.
    pub async fn list_unshared_ids(
        &self,
        other: Option<&Self>,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<CompactString>, RunError> {
        let min_id = &after.map(|id| [id.as_bytes(), &[0]].concat()).unwrap_or_default();
        let mut reads = Vec::new();
        for part in self.load_parts().await? {
            let mut rows = part.compute_live_rows();
            if let (Some(other), key @ Some(_)) = (other, get_run_key(part))
                && let Some(run) = part.data.get_run()
                && let Some(shared) =
                    other.load_parts().await?.iter().find(|shared| get_run_key(shared) == key)
                && part.data.get_masked_fields(self.get_schema())
                    == shared.data.get_masked_fields(other.get_schema())
            {
                let patched_rows =
                    run.get_overlay().find_changed_rows(shared.get_overlay_entries());
                let mut unshared_rows = (*shared.dead_rows).clone();
                unshared_rows.extend(patched_rows.into_iter().map(|ordinal| ordinal as usize));
                rows.intersect_with(&unshared_rows);
            }
            if !rows.is_clear() {
                reads.push(async move {
                    rows.remove_range(..part.find_lower_bound(min_id).await? as usize);
                    let ordinals = Vec::from_iter(rows.ones().take(limit).map(|row| row as u32));
                    part.get_ids(&ordinals).await
                });
            }
        }
        let mut ids = try_join_all(reads).await?.concat();
        ids.sort();
        ids.truncate(limit);
        Ok(ids)
    }

    /// Returns this snapshot with each object's key replaced by the key of its copy.
    pub fn rename_objects(&self, get_new_key: impl Fn(&str) -> String) -> Self {
        self.0.create_snapshot(self.0.parts.rename_objects(self.get_store(), get_new_key))
    }

    /// Nothing reads a table whose count in the summary is 0, and the next merge drops it.
    fn hide_requests(&self, run: &Run) -> Run {
        let mut reference = run.get_reference().clone();
        reference.summary = PartSummary {
            request_count: 0,
            request_bytes: 0,
            request_time_range_ms: None,
            has_permanent_requests: false,
            ..reference.summary
        };
        Run::open(self.get_store(), reference)
    }
}
