//! The resolved effects of log records.

use std::sync::Arc;

use foldhash::{HashMap, HashSet, HashSetExt};
use lantern_api::Position;
use lantern_run::{
    BulkPatch, CompactString, Edge, EdgePattern, RequestRecord, Row, RowPatch, RunError,
    TenantSchema,
};

/// A write whose filters and conditions have been evaluated.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Inserts or replaces a row.
    PutRow(Arc<Row>),
    /// Changes fields of existing rows.
    PatchRows(Arc<BulkPatch>),
    /// Removes a row, but not its edges.
    DeleteRow(CompactString),
    /// Inserts or replaces the edge with this source, label and target.
    PutEdge(Edge),
    /// Removes the edges that match all given components. Without `source` and `target` it
    /// removes nothing.
    DeleteEdges {
        source: Option<CompactString>,
        label: Option<CompactString>,
        target: Option<CompactString>,
    },
    /// Declares or drops fields, after the other effects of its change. The schema must derive
    /// from the current one by [`TenantSchema::add_fields`] or [`TenantSchema::drop_field`].
    SetSchema(Arc<TenantSchema>),
}

/// One log record.
#[derive(Clone, Debug)]
pub struct Change {
    pub position: Position,
    /// In order; none for an aborted request.
    pub effects: Vec<Effect>,
    pub request: Option<RequestRecord>,
}

impl Change {
    pub(crate) fn get_schema(&self) -> Option<&Arc<TenantSchema>> {
        self.effects.iter().rev().find_map(|effect| match effect {
            Effect::SetSchema(schema) => Some(schema),
            _ => None,
        })
    }
}

/// Source, label and target; `None` matches anything.
type EdgeSelector<'a> = [Option<&'a str>; 3];

/// Indexes in [`NetChanges::patches`], from the newest patch to the oldest.
type PatchIndexes = Vec<usize>;

/// The drops and patches that follow the write of a row.
pub(crate) struct RowRewrite {
    /// The index in [`NetChanges::rows`].
    pub row_index: usize,
    /// The length of a prefix of [`NetChanges::dropped_names`].
    dropped_name_count: usize,
    patch_indexes: PatchIndexes,
}

/// What remains of a sequence of changes once later effects have cancelled earlier ones.
#[derive(Default)]
pub(crate) struct NetChanges<'a> {
    /// The distinct ids whose older copies are dead.
    pub written_ids: Vec<&'a str>,
    pub rows: Vec<Arc<Row>>,
    pub row_rewrites: Vec<RowRewrite>,
    /// The distinct ids that are patched but not written, in ascending order.
    pub patched_ids: Vec<(&'a str, PatchIndexes)>,
    /// From newest to oldest, each with its version and without the fields dropped after it.
    pub patches: Vec<(Position, Arc<RowPatch>)>,
    /// The distinct dropped fields, from the newest drop to the oldest.
    pub dropped_names: Vec<&'a str>,
    pub edges: Vec<&'a Edge>,
    /// What to remove from older parts, including the older copies of `edges`.
    pub edge_deletions: Vec<(Position, EdgePattern)>,
    pub requests: Vec<&'a RequestRecord>,
}

impl<'a> NetChanges<'a> {
    /// `generation` is the drop generation before `changes`.
    pub fn new(changes: &'a [Change], generation: u64) -> Self {
        let effect_count = changes.iter().map(|change| change.effects.len()).sum();
        let mut net = Self {
            written_ids: Vec::with_capacity(changes.len()),
            rows: Vec::with_capacity(changes.len()),
            edges: Vec::with_capacity(effect_count),
            requests: Vec::with_capacity(changes.len()),
            ..Self::default()
        };
        let mut drops = list_last_drops(changes, generation);
        let mut later_patches = HashMap::<&str, PatchIndexes>::default();
        let mut written_ids = HashSet::with_capacity(changes.len());
        let mut later_edge_writes = EdgeSelectors::default();
        later_edge_writes.edges.reserve(effect_count);
        later_edge_writes.deletions.reserve(changes.len());
        let mut edge_positions = Vec::with_capacity(effect_count);
        // In reverse, an effect survives exactly if nothing seen so far covers it.
        for (change_index, change) in changes.iter().enumerate().rev() {
            while let Some((_, name)) = drops.pop_if(|(index, _)| *index == change_index) {
                net.dropped_names.push(name);
            }
            net.requests.extend(&change.request);
            for effect in change.effects.iter().rev() {
                match effect {
                    Effect::PutRow(row) if written_ids.insert(row.id.as_str()) => {
                        net.written_ids.push(&row.id);
                        net.add_row(row, later_patches.remove(row.id.as_str()).unwrap_or_default());
                    }
                    Effect::PatchRows(bulk_patch) => {
                        let ids = bulk_patch.ids.iter().map(CompactString::as_str);
                        for id in ids.filter(|id| !written_ids.contains(id)) {
                            later_patches.entry(id).or_default().push(net.patches.len());
                        }
                        net.add_patch(bulk_patch);
                    }
                    Effect::DeleteRow(id) if written_ids.insert(id) => {
                        net.written_ids.push(id);
                        later_patches.remove(id.as_str());
                    }
                    Effect::PutEdge(edge) if later_edge_writes.insert_edge(edge) => {
                        net.edges.push(edge);
                        edge_positions.push(change.position);
                    }
                    Effect::DeleteEdges { source, label, target } => {
                        let selector = [source, label, target].map(|text| text.as_deref());
                        if let Some(pattern) =
                            EdgePattern::new(selector[0], selector[1], selector[2])
                            && later_edge_writes.insert_deletion(selector, change.position)
                        {
                            net.edge_deletions.push((change.position, pattern));
                        }
                    }
                    _ => {}
                }
            }
        }
        for (edge, position) in net.edges.iter().zip(edge_positions) {
            // An overwrite usually deletes all edges of its source first. A deletion in an earlier
            // change does not count: `replace_parts` may apply only the later changes to a run.
            if later_edge_writes.find_deletion(edge) != Some(position) {
                net.edge_deletions.push((position, EdgePattern::from_edge(edge)));
            }
        }
        net.patched_ids.extend(later_patches);
        net.patched_ids.sort_unstable_by_key(|(id, _)| *id);
        net
    }

    fn add_row(&mut self, row: &Arc<Row>, patch_indexes: PatchIndexes) {
        let (row_index, dropped_name_count) = (self.rows.len(), self.dropped_names.len());
        if dropped_name_count > 0 || !patch_indexes.is_empty() {
            self.row_rewrites.push(RowRewrite { row_index, dropped_name_count, patch_indexes });
        }
        self.rows.push(row.clone());
    }

    fn add_patch(&mut self, bulk_patch: &BulkPatch) {
        let mut patch = bulk_patch.patch.clone();
        if !self.dropped_names.is_empty() {
            Arc::make_mut(&mut patch).remove_fields(&self.dropped_names);
        }
        self.patches.push((bulk_patch.version, patch));
    }

    /// Returns the row of `rewrite` as of the last change, whose schema is `schema`.
    pub fn rewrite_row(
        &self,
        rewrite: &RowRewrite,
        schema: &TenantSchema,
    ) -> Result<Arc<Row>, RunError> {
        let mut row = self.rows[rewrite.row_index].clone();
        if rewrite.dropped_name_count > 0 {
            let names = &self.dropped_names[..rewrite.dropped_name_count];
            row = row.remove_fields(names, &[], schema)?;
        }
        self.patch_row(row, &rewrite.patch_indexes)
    }

    /// Parses and encodes `row` once for all its patches.
    pub fn patch_row(&self, row: Arc<Row>, patch_indexes: &[usize]) -> Result<Arc<Row>, RunError> {
        let Some(&newest_index) = patch_indexes.first() else { return Ok(row) };
        let patches = patch_indexes.iter().rev().map(|&index| &*self.patches[index].1);
        let result = row.apply_patches(patches, self.patches[newest_index].0);
        result.map(Arc::new).map_err(RunError::from_memory_corruption)
    }
}

/// Returns (index in `changes`, field name) for the last drop of each field, in ascending order.
fn list_last_drops(changes: &[Change], mut generation: u64) -> Vec<(usize, &str)> {
    let mut change_indexes = HashMap::default();
    for (index, change) in changes.iter().enumerate() {
        if let Some(schema) = change.get_schema() {
            let names = schema.get_fields_dropped_after(generation);
            change_indexes.extend(names.into_iter().map(|name| (name, index)));
            generation = schema.get_drop_generation();
        }
    }
    let mut drops = Vec::from_iter(change_indexes.into_iter().map(|(name, index)| (index, name)));
    drops.sort_unstable();
    drops
}

/// A set of edge writes that can tell whether any of them covers an edge.
#[derive(Default)]
struct EdgeSelectors<'a> {
    edges: HashSet<[&'a str; 3]>,
    /// The position of the last deletion with each selector.
    deletions: HashMap<EdgeSelector<'a>, Position>,
    /// The distinct combinations of given components among `deletions`; at most six.
    shapes: Vec<[bool; 3]>,
}

impl<'a> EdgeSelectors<'a> {
    /// Adds `edge` and returns true, unless the set covers it already.
    fn insert_edge(&mut self, edge: &'a Edge) -> bool {
        self.find_deletion(edge).is_none()
            && self.edges.insert([&edge.source, &edge.label, &edge.target])
    }

    /// Adds `selector` and returns true, unless the set has it already.
    fn insert_deletion(&mut self, selector: EdgeSelector<'a>, position: Position) -> bool {
        let shape = selector.map(|component| component.is_some());
        if !self.shapes.contains(&shape) {
            self.shapes.push(shape);
        }
        let count = self.deletions.len();
        self.deletions.entry(selector).or_insert(position);
        self.deletions.len() > count
    }

    /// Returns the position of the last deletion that covers `edge`.
    fn find_deletion(&self, edge: &'a Edge) -> Option<Position> {
        let triple = [edge.source.as_str(), &edge.label, &edge.target];
        let select =
            |shape: &[bool; 3]| std::array::from_fn(|index| shape[index].then_some(triple[index]));
        self.shapes
            .iter()
            .filter_map(|shape| self.deletions.get::<EdgeSelector>(&select(shape)))
            .max()
            .copied()
    }
}
