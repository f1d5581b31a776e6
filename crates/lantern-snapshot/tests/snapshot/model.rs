//! Compares snapshots with ordered maps through random applies, merges and reopens.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_run::{
    BuildOptions, BulkPatch, Destination, Direction, Edge, EdgeScan, QUERY_READ_OPTIONS,
    RequestKey, RequestRecord, Row, RowPatch, RowVectors, TenantSchema,
};
use lantern_snapshot::{Change, Effect, MergeOutput, Reservation, Snapshot};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use serde_json::{Map, Value, json};

use crate::fixture::{Fixture, block_on, create_request, create_scan, format_uuid};

/// Ids that are prefixes of one another, and long ones that fill a block with few entries.
fn list_ids() -> Vec<String> {
    let short = ["", "a", "a\0", "ab", "b", "é"].map(String::from);
    let long = ["a", "c", "d", "e"].map(|text| text.repeat(2500));
    [&short[..], &long[..]].concat()
}

const LABELS: [&str; 3] = ["", "x", "xy"];
const FIELD_NAMES: [&str; 4] = ["body", "embedding", "padding", "tag"];

#[derive(Clone, Debug)]
enum Write {
    PutRow { id: usize, padding_length: usize, has_vector: bool },
    DeleteRow { id: usize },
    PatchRows { id_mask: u16, name: usize, is_unset: bool },
    PutEdge { source: usize, label: usize, target: usize, has_fields: bool },
    DeleteEdges { source: Option<usize>, label: Option<usize>, target: Option<usize> },
}

#[derive(Clone, Debug)]
enum Step {
    /// Appends a change to the log without applying it.
    Commit(Vec<Write>),
    DropField(usize),
    DeclareFields,
    Apply,
    /// Merges the free parts selected by the bits of `part_mask`, without installing the result.
    StartMerge {
        part_mask: u16,
        is_in_memory: bool,
    },
    FinishMerge(usize),
    /// Reading resolves the lazy edge marks, so it must not follow every step.
    Check,
    /// Checks a provisional snapshot of the unapplied changes, which it then discards.
    CheckProvisional,
    Reopen,
    ReleaseHeaders,
}

fn generate_write() -> impl Strategy<Value = Write> {
    let (id, label) = (0..list_ids().len(), 0..LABELS.len());
    prop_oneof![
        4 => (id.clone(), prop_oneof![0..4usize, 5000..9000usize], any::<bool>()).prop_map(
            |(id, padding_length, has_vector)| Write::PutRow { id, padding_length, has_vector }
        ),
        1 => id.clone().prop_map(|id| Write::DeleteRow { id }),
        3 => (any::<u16>(), 2..FIELD_NAMES.len(), any::<bool>())
            .prop_map(|(id_mask, name, is_unset)| Write::PatchRows { id_mask, name, is_unset }),
        8 => (id.clone(), label.clone(), id.clone(), any::<bool>()).prop_map(
            |(source, label, target, has_fields)| Write::PutEdge { source, label, target, has_fields }
        ),
        2 => (option::of(id.clone()), option::of(label), option::of(id))
            .prop_map(|(source, label, target)| Write::DeleteEdges { source, label, target }),
    ]
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        14 => vec(generate_write(), 0..12).prop_map(Step::Commit),
        2 => (0..FIELD_NAMES.len()).prop_map(Step::DropField),
        2 => Just(Step::DeclareFields),
        8 => Just(Step::Apply),
        4 => any::<(u16, bool)>()
            .prop_map(|(part_mask, is_in_memory)| Step::StartMerge { part_mask, is_in_memory }),
        3 => any::<usize>().prop_map(Step::FinishMerge),
        1 => Just(Step::Check),
        1 => Just(Step::CheckProvisional),
        1 => Just(Step::Reopen),
        1 => Just(Step::ReleaseHeaders),
    ]
}

struct ModelRow {
    version: Position,
    fields: Map<String, Value>,
    vector: Option<Bytes>,
}

#[derive(Default)]
struct Model {
    position: Position,
    schema: TenantSchema,
    rows: BTreeMap<String, ModelRow>,
    edges: Vec<Edge>,
    requests: Vec<RequestRecord>,
    unapplied: Vec<Change>,
}

impl Model {
    fn create_row(&self, id: &str) -> Option<Row> {
        let row = self.rows.get(id)?;
        let field_id = self.schema.vectors.get("embedding").map(|field| field.id);
        let vectors: RowVectors = field_id.zip(row.vector.clone()).into_iter().collect();
        Some(Row::new(id, row.version, serde_json::to_vec(&row.fields).unwrap().into(), vectors))
    }

    fn apply_write(&mut self, write: Write) -> Effect {
        let ids = list_ids();
        let position = self.position.next();
        match write {
            Write::PutRow { id, padding_length, has_vector } => {
                let mut fields = Map::new();
                fields.insert("padding".into(), "p".repeat(padding_length).into());
                if self.schema.is_declared("body") {
                    fields.insert("body".into(), format!("word{id} common").into());
                }
                let vector = [position.0 as f32, id as f32].map(f32::to_le_bytes).concat().into();
                let vector = (has_vector && self.schema.is_declared("embedding")).then_some(vector);
                self.rows.insert(ids[id].clone(), ModelRow { version: position, fields, vector });
                Effect::PutRow(Arc::new(self.create_row(&ids[id]).unwrap()))
            }
            Write::DeleteRow { id } => {
                self.rows.remove(&ids[id]);
                Effect::DeleteRow(ids[id].as_str().into())
            }
            Write::PatchRows { id_mask, name, is_unset } => {
                let (name, mut ids) = (FIELD_NAMES[name], Vec::new());
                let rows = self.rows.iter_mut().zip(0..).filter(|(_, bit)| id_mask >> bit & 1 == 1);
                for ((id, row), _) in rows {
                    match is_unset {
                        true => row.fields.remove(name),
                        false => row.fields.insert(name.into(), id_mask.into()),
                    };
                    row.version = position;
                    ids.push(id.into());
                }
                let value = (!is_unset).then(|| id_mask.to_string().into());
                let patch = Arc::new(RowPatch([(name.into(), value)].into()));
                Effect::PatchRows(Arc::new(BulkPatch { ids, version: position, patch }))
            }
            Write::PutEdge { source, label, target, has_fields } => {
                let fields = if has_fields { json!({"position": position}) } else { json!({}) };
                let edge = Edge {
                    source: ids[source].as_str().into(),
                    label: LABELS[label].into(),
                    target: ids[target].as_str().into(),
                    fields: fields.to_string().into(),
                };
                let key = edge.get_sort_key(Direction::Outgoing);
                self.edges.retain(|other| other.get_sort_key(Direction::Outgoing) != key);
                self.edges.push(edge.clone());
                Effect::PutEdge(edge)
            }
            Write::DeleteEdges { source, label, target } => {
                let [source, target] = [source, target].map(|id| id.map(|id| ids[id].as_str()));
                let label = label.map(|label| LABELS[label]);
                self.edges.retain(|edge| {
                    let key = edge.get_sort_key(Direction::Outgoing);
                    let mut components = [source, label, target].into_iter().zip(key);
                    source.or(target).is_none()
                        || components.any(|(given, text)| given.is_some_and(|given| given != text))
                });
                let [source, label, target] =
                    [source, label, target].map(|text| text.map(Into::into));
                Effect::DeleteEdges { source, label, target }
            }
        }
    }

    fn append_change(&mut self, effects: Vec<Effect>) {
        self.position = self.position.next();
        let id = match self.position.0 % 3 {
            0 => format!("request-{}", self.position),
            1 => format_uuid(self.position.0),
            _ => format_uuid(self.position.0 - 1).to_uppercase(),
        };
        let request = create_request(&id, self.position);
        self.requests.push(request.clone());
        self.unapplied.push(Change { position: self.position, effects, request: Some(request) });
    }

    fn set_schema(&mut self, schema: TenantSchema) {
        self.schema = schema.clone();
        self.append_change(vec![Effect::SetSchema(Arc::new(schema))]);
    }

    fn declare_fields(&mut self) {
        let additions = json!({
            "vectors": {"embedding": {"dimensions": 2, "metric": "euclidean"}},
            "text": {"body": {}},
        });
        self.set_schema(
            self.schema.add_fields(&serde_json::from_value(additions).unwrap(), &[]).unwrap(),
        );
    }

    fn drop_field(&mut self, name: &str) {
        for row in self.rows.values_mut() {
            row.fields.remove(name);
            row.vector.take_if(|_| name == "embedding");
        }
        self.set_schema(self.schema.drop_field(name));
    }

    async fn catch_up(&mut self, snapshot: &Snapshot) -> Snapshot {
        snapshot.apply(&std::mem::take(&mut self.unapplied)).await.unwrap()
    }

    async fn check_provisional_snapshot(&self, base: &Snapshot) {
        let mut snapshot = base.clone();
        for changes in self.unapplied.chunks(2) {
            snapshot = snapshot.apply_provisionally(changes).await.unwrap();
        }
        self.check_point_reads(&snapshot).await;
        let max_row_count = self.rows.len() + snapshot.count_superseded_ids();
        assert!(snapshot.get_row_count() <= max_row_count as u64);
        for ids in [Some(&list_ids()[..]), None] {
            let marked_snapshot = snapshot.mark_superseded_rows(ids).await.unwrap();
            self.check_rows(marked_snapshot.as_ref().unwrap_or(&snapshot)).await;
        }
    }

    async fn check_point_reads(&self, snapshot: &Snapshot) {
        let ids = list_ids();
        let ids: Vec<&str> = ids.iter().map(String::as_str).collect();
        let vector_fields: Vec<_> = self.schema.vectors.values().copied().collect();
        for (id, row) in ids.iter().zip(snapshot.get_rows(&ids, &vector_fields).await.unwrap()) {
            assert_eq!(row.as_deref(), self.create_row(id).as_ref());
        }
        for (id, location) in ids.iter().zip(snapshot.locate_rows(&ids).await.unwrap()) {
            let (Some(location), Some(expected)) = (location, self.create_row(id)) else {
                continue;
            };
            let part = snapshot.load_parts().await.unwrap()[location.part_index].get_data();
            let ordinals = [location.ordinal];
            let rows =
                part.get_lazy_rows(&self.schema, &ordinals, &vector_fields, QUERY_READ_OPTIONS);
            let row = rows.await.unwrap().remove(0);
            for field in &vector_fields {
                let vector = part.decode_lazy_vector(&row, field).unwrap();
                assert_eq!(vector.as_ref(), expected.get_vector(field.id));
                assert_eq!(row.has_vector(field), vector.is_some());
            }
            assert_eq!(*part.decode_lazy_row(row, &vector_fields).unwrap(), expected);
        }
    }

    async fn check_rows(&self, snapshot: &Snapshot) {
        assert_eq!(**snapshot.get_schema(), self.schema);
        assert_eq!(snapshot.get_row_count(), self.rows.len() as u64);
        self.check_point_reads(snapshot).await;
        let ids = list_ids();
        let mut live_ids = Vec::new();
        for part in snapshot.load_parts().await.unwrap() {
            let ordinals: Vec<u32> = (0..part.get_row_count()).collect();
            let part_ids = part.get_ids(&ordinals).await.unwrap();
            for id in &ids {
                let expected = part_ids.iter().filter(|other| other.as_str() < id.as_str()).count();
                assert_eq!(part.find_lower_bound(id.as_bytes()).await.unwrap(), expected as u32);
            }
            live_ids
                .extend(part.compute_live_rows().ones().map(|index| part_ids[index].to_string()));
        }
        live_ids.sort();
        assert!(live_ids.iter().eq(self.rows.keys()));
    }

    async fn check_edges(&self, snapshot: &Snapshot, scan: EdgeScan<'_>) {
        let mut expected = self.edges.clone();
        expected.retain(|edge| {
            let [node, label, _] = edge.get_sort_key(scan.direction);
            scan.node.is_none_or(|given| given == node)
                && scan.label.is_none_or(|given| given == label)
        });
        expected.sort_by_key(|edge| edge.get_sort_key(scan.direction).map(String::from));
        let mut after = None;
        for page in expected.chunks(scan.limit).chain([&[][..]]) {
            assert_eq!(snapshot.scan_edges(&EdgeScan { after, ..scan }).await.unwrap(), page);
            after = page.last().map(|edge| edge.get_sort_key(scan.direction));
        }
    }

    async fn check_snapshot(&self, snapshot: &Snapshot) {
        assert_eq!(snapshot.get_position(), self.position);
        self.check_rows(snapshot).await;
        let max_bytes = snapshot.get_max_edge_field_bytes().max("{}".len());
        assert!(self.edges.iter().all(|edge| edge.fields.len() <= max_bytes));
        let ids = list_ids();
        for direction in [Direction::Outgoing, Direction::Incoming] {
            for node in ids.iter().map(|id| Some(id.as_str())).chain([None]) {
                for label in [None, Some("x")] {
                    self.check_edges(
                        snapshot,
                        EdgeScan { label, ..create_scan(direction, node, 4) },
                    )
                    .await;
                }
            }
        }
        for request in &self.requests {
            assert!(snapshot.may_contain_request(&RequestKey::new(&request.id)));
            assert_eq!(snapshot.find_request(&request.id).await.unwrap().as_ref(), Some(request));
        }
        assert_eq!(snapshot.find_request("request-").await.unwrap(), None);
    }
}

async fn run_steps(steps: Vec<Step>) {
    let fixture = Fixture::new();
    let mut model = Model::default();
    let mut snapshot = fixture.create_snapshot();
    let mut merges: Vec<(Reservation, MergeOutput)> = Vec::new();
    for step in steps.into_iter().chain([Step::Check, Step::Reopen, Step::Check]) {
        match step {
            Step::Commit(writes) => {
                let effects = writes.into_iter().map(|write| model.apply_write(write)).collect();
                model.append_change(effects);
            }
            Step::DropField(index) => model.drop_field(FIELD_NAMES[index]),
            Step::DeclareFields => model.declare_fields(),
            Step::Apply => snapshot = model.catch_up(&snapshot).await,
            Step::StartMerge { part_mask, is_in_memory } => {
                let parts = snapshot.get_part_statistics().into_iter().zip(0..16);
                let parts =
                    parts.filter(|(part, bit)| !part.is_reserved && part_mask >> bit & 1 == 1);
                let part_ids: Vec<_> = parts.map(|(part, _)| part.id).collect();
                let reservation = snapshot.reserve_parts(&part_ids).unwrap();
                let mut options = fixture.create_build_options(0);
                options.max_dead_file_fraction =
                    [None, Some(0.3), Some(0.7), Some(1.0)][usize::from(part_mask >> 14)];
                if is_in_memory {
                    options = BuildOptions { destination: Destination::Memory, ..options };
                }
                merges
                    .push((reservation, snapshot.merge_parts(&part_ids, &options).await.unwrap()));
            }
            Step::FinishMerge(_) if merges.is_empty() => {}
            Step::FinishMerge(index) => {
                let (_reservation, merge) = merges.swap_remove(index % merges.len());
                snapshot = snapshot.replace_parts(&merge).unwrap();
            }
            Step::Check => {
                snapshot = model.catch_up(&snapshot).await;
                model.check_snapshot(&snapshot).await;
            }
            Step::CheckProvisional => model.check_provisional_snapshot(&snapshot).await,
            Step::Reopen => {
                merges.clear();
                snapshot = fixture.reopen(&snapshot).await;
            }
            Step::ReleaseHeaders => snapshot.release_headers(),
        }
    }
}

proptest! {
    #[test]
    fn snapshots_match_the_model(steps in vec(generate_step(), 0..100)) {
        block_on(run_steps(steps));
    }

    #[test]
    fn snapshots_with_shrunk_thresholds_match_the_model(steps in vec(generate_step(), 0..60), seed: u64) {
        let _thresholds = ShrunkThresholds::new(Shrinking::Random { seed });
        block_on(run_steps(steps));
    }
}
