//! Compares the states before and after a restore, first their rows and then their edges.
//!
//! Both are in key order, so any owner continues from a key, however the states are divided into runs.

use std::collections::{BTreeMap, BTreeSet};

use base64_simd::URL_SAFE_NO_PAD;
use lantern_api::{ApiError, Position, limits::MAX_ROW_BYTES};
use lantern_run::{CompactString, Direction, Edge, EdgeScan, Row};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::{Effect, Snapshot};
use lantern_tenant::DECODED_EFFECT_BYTES;
use lantern_threshold::Threshold;
use serde::{Deserialize, Serialize};

use super::{
    MAX_PAGE_RECORD_BYTES,
    undo::{UndoEffects, count_edge_bytes},
};
use crate::Result;

/// A page ends after comparing this much, even if it found no difference.
const MAX_COMPARED_BYTES: Threshold = Threshold::new(128 << 20, 1024..=8192);

/// The last key that has been compared.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum DiffCursor {
    Row(CompactString),
    Edge(Option<[CompactString; 3]>),
}

impl DiffCursor {
    pub const START: Self = Self::Row(CompactString::const_new(""));

    pub fn is_at_start(&self) -> bool {
        *self == Self::START
    }

    pub fn encode(&self, after: Position) -> String {
        let bytes = postcard::to_extend(&(after, self), Vec::new());
        URL_SAFE_NO_PAD.encode_to_string(bytes.expect("postcard can encode a cursor"))
    }

    pub fn decode(text: &str, after: Position) -> Result<Self, ApiError> {
        let bytes = URL_SAFE_NO_PAD.decode_to_vec(text).unwrap_or_default();
        match postcard::from_bytes::<(Position, Self)>(&bytes) {
            Ok((position, cursor)) if position == after => Ok(cursor),
            _ if text.is_empty() => Ok(Self::START),
            _ => Err(ApiError::invalid_request(format!(
                "cursor is neither empty nor that of a page whose position is after={after}"
            ))),
        }
    }
}

/// Returns how many entries of up to `max_entry_bytes` fill a page.
fn compute_batch_size(max_entry_bytes: usize) -> usize {
    MAX_PAGE_RECORD_BYTES
        .get_value()
        .div_ceil(max_entry_bytes.min(MAX_ROW_BYTES) + DECODED_EFFECT_BYTES)
}

impl UndoEffects {
    /// Adds one page of the effects after `cursor` that turn the first of `snapshots`, without the
    /// fields `dropped_names`, into the second.
    pub async fn add_differences(
        &mut self,
        snapshots: [&Snapshot; 2],
        dropped_names: &[&str],
        mut cursor: DiffCursor,
    ) -> Result<()> {
        let compared_bytes = &mut 0;
        loop {
            self.next_cursor = match &cursor {
                DiffCursor::Row(id) => {
                    let id =
                        self.compare_rows(snapshots, dropped_names, id, compared_bytes).await?;
                    Some(id.map_or(DiffCursor::Edge(None), DiffCursor::Row))
                }
                DiffCursor::Edge(key) => {
                    let key = self.compare_edges(snapshots, key.as_ref(), compared_bytes).await?;
                    key.map(Some).map(DiffCursor::Edge)
                }
            };
            let page_bytes = self.byte_count.max(self.effects.len() * size_of::<Effect>());
            let is_full = match self.has_cursor {
                true => MAX_PAGE_RECORD_BYTES.is_reached_by(page_bytes),
                false => self.check_size(self.byte_count).is_err(),
            };
            match &self.next_cursor {
                Some(next) if !is_full && !MAX_COMPARED_BYTES.is_reached_by(*compared_bytes) => {
                    cursor = next.clone()
                }
                _ => return Ok(()),
            }
            yield_if_due().await;
        }
    }

    /// Compares a batch of the rows above `after`. Returns its last id, unless it is the last batch.
    async fn compare_rows(
        &mut self,
        [old, new]: [&Snapshot; 2],
        dropped_names: &[&str],
        after: &str,
        compared_bytes: &mut usize,
    ) -> Result<Option<CompactString>> {
        let parts = [old, new].map(Snapshot::get_part_statistics).concat();
        let sizes = parts.iter().map(|part| part.summary.logical_size.max_row_bytes);
        // The empty id is `DiffCursor::START`, so no batch may end with it.
        let limit = compute_batch_size(sizes.max().unwrap_or(0) as usize).max(2);
        let after = Some(after).filter(|id| !id.is_empty());
        let (old_ids, new_ids) = futures::try_join!(
            old.list_unshared_ids(Some(new), after, limit),
            new.list_unshared_ids(dropped_names.is_empty().then_some(old), after, limit)
        )?;
        let ids = BTreeSet::from_iter(old_ids.iter().chain(&new_ids).map(CompactString::as_str));
        let ids = Vec::from_iter(ids.into_iter().take(limit));
        let vectors = &new.get_schema().vectors;
        let dropped_vectors =
            Vec::from_iter(dropped_names.iter().filter_map(|name| vectors.get(*name).copied()));
        let (old_rows, new_rows) =
            futures::try_join!(old.get_rows(&ids, &[]), new.get_rows(&ids, &dropped_vectors))?;
        // Rows of one version have the same vectors, apart from dropped ones.
        let is_unchanged = |old: &Row, new: &Row| {
            (old.version, &old.fields) == (new.version, &new.fields)
                && dropped_vectors.iter().all(|field| new.get_vector(field.id).is_none())
                && !new.has_any_field(dropped_names)
        };
        let mut changed_ids = Vec::new();
        for ((&id, old), new) in ids.iter().zip(old_rows).zip(new_rows) {
            let sizes = old.iter().chain(&new).map(|row| row.get_byte_count());
            *compared_bytes += DECODED_EFFECT_BYTES + sizes.sum::<usize>();
            if !old.zip(new).is_some_and(|(old, new)| is_unchanged(&old, &new)) {
                changed_ids.push(id);
            }
        }
        self.add_rows(new, &changed_ids).await?;
        Ok(ids.get(limit - 1).map(|&id| id.into()))
    }

    /// Like [`Self::compare_rows`], for the edges.
    async fn compare_edges(
        &mut self,
        [old, new]: [&Snapshot; 2],
        after: Option<&[CompactString; 3]>,
        compared_bytes: &mut usize,
    ) -> Result<Option<[CompactString; 3]>> {
        let limit =
            compute_batch_size(old.get_max_edge_field_bytes().max(new.get_max_edge_field_bytes()));
        let (direction, after) =
            (Direction::Outgoing, after.map(|key| key.each_ref().map(|part| &**part)));
        let scan =
            EdgeScan { direction, node: None, label: None, after, limit, includes_fields: true };
        let batches: [Vec<Edge>; 2] =
            futures::try_join!(old.scan_edges(&scan), new.scan_edges(&scan))?.into();
        let mut pairs = BTreeMap::<_, [Option<&Edge>; 2]>::new();
        for (index, batch) in batches.iter().enumerate() {
            for edge in batch {
                pairs.entry(edge.get_sort_key(direction)).or_default()[index] = Some(edge);
                *compared_bytes += size_of::<Edge>() + count_edge_bytes(edge);
            }
        }
        for (key, [old, new]) in pairs.iter().take(limit) {
            let [source, label, target] = key.map(|part| Some(part.into()));
            match new {
                _ if old == new => {}
                Some(edge) => self.add_effect(Effect::PutEdge(Edge::clone(edge)))?,
                None => self.add_effect(Effect::DeleteEdges { source, label, target })?,
            }
        }
        Ok(pairs.keys().nth(limit - 1).map(|key| key.map(CompactString::from)))
    }
}
