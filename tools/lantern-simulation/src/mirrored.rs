//! A tenant whose clients use every operation and query type, mirrored by the reference model.
//!
//! Every commit is valid in any state and is retried until it has a position. Afterwards the model
//! executes the commits in that order, and must give every answer that the cluster gave.

use std::{collections::BTreeMap, sync::Arc};

use lantern_api::{
    CommitResponse, Position, QueryRequest, QueryResponse, TenantName, TenantOperation,
    parse_request,
};
use lantern_check::{ReferenceTenant, chunk::get_rows, compare_responses};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{SimulatedCluster, recorder::Recorder};

const WORDS: [&str; 6] = ["seal", "log", "fence", "epoch", "trim", "lease"];

/// A limit above the number of ids, and one at which the search prunes.
const ALL_ROWS: usize = 50;
const LIMITED_ROW_COUNT: usize = 5;

#[derive(Default)]
struct Transcript {
    /// Commits that have been sent and have no position yet.
    open_commit_count: usize,
    commits: BTreeMap<Position, (String, CommitResponse)>,
    queries: Vec<(String, QueryResponse)>,
    /// Whether [`create_late_schema`] has been acknowledged.
    has_late_schema: bool,
}

#[derive(Clone)]
pub(crate) struct MirroredClient {
    cluster: SimulatedCluster,
    pub(crate) name: TenantName,
    transcript: Arc<Mutex<Transcript>>,
    /// The number of distinct row ids. Few ids make most rows and edges die before their merge.
    id_count: u32,
}

impl MirroredClient {
    pub(crate) async fn create_tenant(cluster: &SimulatedCluster) -> Self {
        let name = TenantName::new("mirrored").expect("the name is valid");
        cluster
            .repeat_request(&name, &TenantOperation::PutSchema, create_schema().as_bytes())
            .await;
        let id_count = cluster.recorder.choose(&[4, 12, 40]);
        Self { cluster: cluster.clone(), name, transcript: Arc::default(), id_count }
    }

    pub(crate) async fn run_calls(self, stop: CancellationToken) {
        let random = &self.cluster.recorder;
        while !stop.is_cancelled() {
            match random.draw(0..40) {
                0..10 => self.send_query(random.choose(&[None, Some(0)])).await,
                10..13 => {
                    let operations = [
                        TenantOperation::Checkpoint,
                        TenantOperation::Checkpoint,
                        TenantOperation::Compact,
                    ];
                    self.cluster.repeat_request(&self.name, &random.choose(&operations), b"").await;
                }
                _ => self.send_commit().await,
            }
            sleep(random.draw_duration(1..500)).await;
        }
    }

    /// Declares fields that rows use.
    pub(crate) async fn index_in_place(&self) {
        // No other commit removes these values, so both declarations are pending.
        let fields = json!({"tag": ["seal", "log"], "point": [1, 2]});
        self.send_operations(vec![json!({"op": "upsert", "id": "late", "fields": fields})]).await;
        sleep(self.cluster.recorder.draw_duration(1..8000)).await;
        let schema = create_late_schema();
        self.cluster
            .repeat_request(&self.name, &TenantOperation::PutSchema, schema.as_bytes())
            .await;
        self.transcript.lock().has_late_schema = true;
    }

    async fn send_commit(&self) {
        let random = &self.cluster.recorder;
        let operations: Vec<_> =
            (0..random.draw(1..6)).map(|_| draw_operation(random, self.id_count)).collect();
        self.send_operations(operations).await;
    }

    async fn send_operations(&self, operations: Vec<Value>) {
        let random = &self.cluster.recorder;
        let body = json!({"request_id": format!("{:?}", random.now()), "operations": operations})
            .to_string();
        self.transcript.lock().open_commit_count += 1;
        let reply = self
            .cluster
            .repeat_request(&self.name, &TenantOperation::Commit, body.as_bytes())
            .await;
        let mut transcript = self.transcript.lock();
        transcript.open_commit_count -= 1;
        match serde_json::from_slice::<CommitResponse>(&reply.body) {
            Ok(response) if !transcript.commits.contains_key(&response.position) => {
                transcript.commits.insert(response.position, (body, response));
            }
            _ => random
                .record_failure(format!("commit {body} failed or reused a position: {reply:?}")),
        }
    }

    /// Reads all rows and edges, and through every index.
    async fn send_query(&self, min_position: Option<u64>) {
        let random = &self.cluster.recorder;
        let text = json!({"field": "body", "query": draw_text(random, 2), "match": random.choose(&["any", "all", "phrase"])});
        let vector = json!({"field": "embedding", "value": draw_vector(random), "exact": true});
        let step = json!({"direction": random.choose(&["in", "out", "both"]), "max_depth": 2});
        let queries = [
            json!({"type": "scan", "select": ["*"]}),
            json!({"type": "edges"}),
            json!({"type": "edges", "target": [self.draw_id(), self.draw_id(), self.draw_id()]}),
            json!({"type": "scan", "filter": draw_filter(random), "order_by": {"field": "year", "direction": "desc"}, "limit": 5}),
            json!({"type": "count", "group_by": "tag"}),
            create_text_search(&text, ALL_ROWS),
            json!({"type": "search", "vector": vector, "filter": draw_filter(random), "limit": 5, "select": []}),
            json!({"type": "traverse", "start": {"ids": [self.draw_id()]}, "steps": [step], "select": []}),
        ];
        let late_queries = self.transcript.lock().has_late_schema.then(|| {
            [
                create_text_search(
                    &json!({"field": "body", "query": "fenec l", "prefix": true, "fuzzy": true}),
                    ALL_ROWS,
                ),
                create_text_search(&json!({"field": "tag", "query": "seal fence"}), ALL_ROWS),
                json!({"type": "search", "vector": {"field": "point", "value": [0, 0]}}),
            ]
        });
        let queries: Vec<_> = queries
            .into_iter()
            .chain(late_queries.into_iter().flatten())
            .filter(|_| min_position.is_none() || random.draw_flag(0.4))
            .chain([json!({"type": "count"})])
            .collect();
        let body = json!({"min_position": min_position, "queries": queries}).to_string();
        // Equal scores can round differently in the model, which decides who makes a short limit.
        // So the model checks the whole ranking, and a limited one must be its exact prefix.
        let searches = [ALL_ROWS, LIMITED_ROW_COUNT].map(|limit| create_text_search(&text, limit));
        let extended_queries = [&queries[..], &searches].concat();
        let request =
            json!({"min_position": min_position, "queries": extended_queries}).to_string();
        let reply = self
            .cluster
            .repeat_request(&self.name, &TenantOperation::Query, request.as_bytes())
            .await;
        let Ok(mut response) = serde_json::from_slice::<QueryResponse>(&reply.body) else {
            return random.record_failure(format!("query {request} failed: {reply:?}"));
        };
        let rankings = response.results.split_off(queries.len());
        let [all_rows, limited_rows] = [0, 1].map(|index| get_rows(&rankings[index]));
        if *limited_rows != all_rows[..all_rows.len().min(LIMITED_ROW_COUNT)] {
            random.record_failure(format!("a limit changed the ranking of {text}: {rankings:?}"));
        }
        self.transcript.lock().queries.push((body, response));
    }

    fn draw_id(&self) -> String {
        draw_id(&self.cluster.recorder, self.id_count)
    }

    /// Waits for the open commits, and reads the final state.
    pub(crate) async fn audit_tenant(&self) {
        while self.transcript.lock().open_commit_count > 0 {
            sleep(crate::clients::RETRY_DELAY).await;
        }
        let last_position = self.transcript.lock().commits.keys().next_back().copied();
        self.send_query(None).await;
        if self.transcript.lock().queries.iter().map(|(_, response)| response.position).max()
            < last_position
        {
            self.cluster
                .recorder
                .record_failure(format!("{} has lost {last_position:?}", self.name));
        }
    }

    /// Compares the transcript with the model, up to the first position whose commit is unknown.
    pub(crate) fn check_history(&self) {
        if let Err(difference) = self.find_difference() {
            self.cluster
                .recorder
                .record_failure(format!("{} differs from the model: {difference}", self.name));
        }
    }

    fn find_difference(&self) -> Result<(), Box<dyn std::error::Error>> {
        let transcript = self.transcript.lock();
        let mut model =
            ReferenceTenant::new(parse_request(create_schema().as_bytes())?, Position(0));
        // The two positions without a commit are the late declaration and its activation.
        let late_schema = parse_request(create_late_schema().as_bytes())?;
        let advance_indexing = |model: &mut ReferenceTenant, end: Position| {
            if transcript.has_late_schema && model.get_position().next() < end {
                model.update_schema(&late_schema).expect("the fields are new");
            }
            if model.get_position().next() < end {
                model.activate_fields();
            }
        };
        for (position, (body, response)) in &transcript.commits {
            advance_indexing(&mut model, *position);
            if *position != model.get_position().next() && transcript.open_commit_count > 0 {
                break;
            }
            let expected = model.commit(&parse_request(body.as_bytes())?)?;
            if (expected.position, &expected.affected) != (*position, &response.affected) {
                return Err(format!("{body} gave {response:?}, expected {expected:?}").into());
            }
        }
        advance_indexing(&mut model, Position(u64::MAX));
        for (body, response) in &transcript.queries {
            if response.position <= model.get_position() || transcript.open_commit_count == 0 {
                let request = QueryRequest {
                    min_position: None,
                    at_position: Some(response.position),
                    ..parse_request(body.as_bytes())?
                };
                compare_responses(response, &model.query(&request)?).map_err(|difference| {
                    format!("{body} at {}: {difference}", response.position)
                })?;
                self.cluster.recorder.add_count("mirrored reads", 1);
            }
        }
        Ok(())
    }
}

pub(crate) fn draw_operation(random: &Recorder, id_count: u32) -> Value {
    let (id, target, label) =
        (draw_id(random, id_count), draw_id(random, id_count), random.choose(&["cites", "links"]));
    let edges = random.choose(&["all", "out", "none"]);
    let unset = [random.choose(&["absent", "body", "embedding"])];
    let set = json!({"year": random.draw(0..10)});
    match random.draw(0..20) {
        0..5 => {
            let body = draw_text(random, random.draw(1..8));
            let fields = json!({"tag": random.choose(&WORDS), "year": random.draw(0..10), "body": body, "embedding": draw_vector(random)});
            json!({"op": "upsert", "id": id, "fields": fields})
        }
        5..7 => json!({"op": "patch", "id": id, "set": set, "unset": unset, "create": true}),
        7 => json!({"op": "delete", "id": id, "edges": edges}),
        8 => {
            json!({"op": "patch_where", "filter": draw_filter(random), "set": set, "unset": unset})
        }
        9 => {
            json!({"op": "delete_where", "filter": {"year": random.draw(0..10)}, "edges": edges})
        }
        10 => json!({"op": "delete_edges", "source": id}),
        11 => json!({"op": "delete_edges", "target": target, "label": label}),
        12 => json!({"op": "delete_edges", "source": id, "target": target}),
        _ => {
            json!({"op": "upsert_edge", "source": id, "label": label, "target": target, "fields": set})
        }
    }
}

fn draw_id(random: &Recorder, id_count: u32) -> String {
    format!("row{}", random.draw(0..id_count))
}

pub(crate) fn create_schema() -> String {
    let vectors = json!({"embedding": {"dimensions": 2, "metric": "euclidean"}});
    json!({"vectors": vectors, "text": {"body": {"language": "english"}}}).to_string()
}

fn create_late_schema() -> String {
    let vectors = json!({"point": {"dimensions": 2, "metric": "euclidean"}});
    json!({"vectors": vectors, "text": {"tag": {"language": "english"}}}).to_string()
}

fn create_text_search(text: &Value, limit: usize) -> Value {
    json!({"type": "search", "text": text, "limit": limit, "select": []})
}

fn draw_text(random: &Recorder, word_count: usize) -> String {
    (0..word_count).map(|_| random.choose(&WORDS)).collect::<Vec<_>>().join(" ")
}

fn draw_vector(random: &Recorder) -> [i32; 2] {
    [random.draw(-20..20), random.draw(-20..20)]
}

fn draw_filter(random: &Recorder) -> Value {
    match random.draw(0..4) {
        0 => json!({"tag": random.choose(&WORDS)}),
        1 => json!({"year": {"$gte": random.draw(0..10)}}),
        2 => json!({"tag": {"$ne": random.choose(&WORDS)}, "year": {"$lt": random.draw(0..10)}}),
        _ => json!({"embedding": {"$exists": random.draw_flag(0.5)}}),
    }
}
