//! Reads rows and views as of the head of the log, which includes the unconfirmed records.

use std::sync::Arc;

use futures::FutureExt;
use lantern_api::CommitRequest;
use lantern_run::TenantSchema;
use lantern_snapshot::Snapshot;

use super::{Sequencer, decisions::Base};
use crate::{
    error::Result,
    evaluation::{
        ReadCache, ReadSet, collect_read_ids, collect_vector_fields, has_filter,
        prefetch_filtered_rows,
    },
    view::View,
};

impl Sequencer {
    /// Reads what `request` depends on, as of the head. The caller holds `base` until it appends.
    pub(super) async fn collect_reads<'a>(
        self: &Arc<Self>,
        request: &'a CommitRequest,
        base: &Base,
        conflict_count: u32,
        cache: Option<&ReadCache>,
    ) -> Result<ReadSet<'a>> {
        // The prefetch would read all rows again that `cache` spares the evaluation.
        if conflict_count == 0 && cache.is_some_and(ReadCache::is_empty) {
            prefetch_filtered_rows(request, &base.view.snapshot).boxed().await;
        }
        let ids = collect_read_ids(request);
        if conflict_count == 0
            && ids.is_empty()
            && request.preconditions.is_empty()
            && !has_filter(request)
        {
            // A blind write depends only on the schema.
            let (position, schema) = (base.view.get_position(), base.schema.clone());
            let rows = Default::default();
            return Ok(ReadSet {
                position,
                schema,
                last_write_position: position,
                rows,
                view: None,
            });
        }
        self.read_rows(ids, has_filter(request), &base.view.snapshot).boxed().await
    }

    /// Reads the rows `ids` from `snapshot`, whose later records are guarded, and from those.
    async fn read_rows<'a>(
        self: &Arc<Self>,
        ids: Vec<&'a str>,
        needs_snapshot: bool,
        snapshot: &Snapshot,
    ) -> Result<ReadSet<'a>> {
        if !needs_snapshot {
            let rows = match ids.is_empty() {
                true => Vec::new(),
                false => {
                    snapshot.get_rows(&ids, &collect_vector_fields(snapshot.get_schema())).await?
                }
            };
            let mut state = self.head.lock_state();
            if ids.is_empty() || state.can_refresh_rows(snapshot.get_position())? {
                return state.refresh_rows(ids.into_iter().zip(rows), snapshot.get_position());
            }
        }
        let (view, schema) = self.fork_head_for_commit().await?;
        let rows = view.snapshot.get_rows(&ids, &collect_vector_fields(&schema)).await?;
        Ok(ReadSet {
            position: view.get_position(),
            schema,
            last_write_position: view.last_write_position,
            rows: ids.into_iter().zip(rows).collect(),
            view: Some(view),
        })
    }

    /// Like [`Self::fork_head`], but the view is provisional during the replay after a recovery. The
    /// caller holds a [`Base`].
    pub(super) async fn fork_head_for_commit(
        self: &Arc<Self>,
    ) -> Result<(View, Arc<TenantSchema>)> {
        let mut schema = None;
        let get_records_after = |position| {
            let state = self.head.lock_state();
            schema = Some(state.get_schema().clone());
            state.get_recent_records().get_records(position, state.get_position())
        };
        match self.replica.advance_provisional_view(get_records_after).await?.zip(schema) {
            Some(fork) => Ok(fork),
            None => self.fork_head().await,
        }
    }

    /// Returns a private view that includes the unconfirmed records, and the schema of the head.
    pub(super) async fn fork_head(self: &Arc<Self>) -> Result<(View, Arc<TenantSchema>)> {
        self.replica.prepare_query_view().await?;
        let (view, schema, records, slot) = {
            let state = self.head.lock_state();
            let slot = state.get_fork_slot();
            let view = slot.lock().clone().unwrap_or_else(|| self.replica.get_view());
            let records =
                state.get_recent_records().get_records(view.get_position(), state.get_position());
            (view, state.get_schema().clone(), records, slot)
        };
        let view = view.apply_records(&records).await?;
        let mut cached_view = slot.lock();
        if cached_view.as_ref().is_none_or(|other| other.get_position() < view.get_position()) {
            *cached_view = Some(view.clone());
        }
        Ok((view, schema))
    }
}
