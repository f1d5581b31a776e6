//! The resolved effects of log records.

use std::sync::Arc;

use foldhash::{HashMap, HashSet, HashSetExt};
use lantern_api::Position;
use lantern_run::{BulkPatch, CompactString, Edge, EdgePattern, RequestRecord, Row, TenantSchema};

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

/// What remains of a sequence of changes once later effects have cancelled earlier ones.
#[derive(Default)]
pub(crate) struct NetChanges<'a> {
    /// The distinct ids whose older copies are dead.
    pub written_ids: Vec<&'a str>,
    pub rows: Vec<Arc<Row>>,
    pub edges: Vec<&'a Edge>,
    /// What to remove from older parts, including the older copies of `edges`.
    pub edge_deletions: Vec<(Position, EdgePattern)>,
    pub requests: Vec<&'a RequestRecord>,
}

impl<'a> NetChanges<'a> {
    pub fn new(changes: &'a [Change]) -> Self {
        let mut net = Self::default();
        let mut written_ids = HashSet::with_capacity(changes.len());
        let mut later_edge_writes = EdgeSelectors::default();
        later_edge_writes.edges.reserve(changes.iter().map(|change| change.effects.len()).sum());
        let mut edge_positions = Vec::new();
        // In reverse, an effect survives exactly if nothing seen so far covers it.
        for change in changes.iter().rev() {
            net.requests.extend(&change.request);
            for effect in change.effects.iter().rev() {
                match effect {
                    Effect::PutRow(row) if written_ids.insert(row.id.as_str()) => {
                        net.written_ids.push(&row.id);
                        net.rows.push(row.clone());
                    }
                    Effect::DeleteRow(id) if written_ids.insert(id) => net.written_ids.push(id),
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
        net
    }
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
