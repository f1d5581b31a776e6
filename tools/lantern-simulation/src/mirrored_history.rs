//! A tenant with a retention, whose concurrent clients commit, restore, delete, undelete, copy and
//! read the past. Afterwards the reference model must give every answer that the cluster gave, and
//! a second model that knows only the change feed must agree with it at every position.

use std::{collections::BTreeMap, error::Error};

use futures::future::join_all;
use lantern_api::{
    ChangeOperation, ChangePage, CommitRequest, CommittedChange, Position, QueryRequest,
    QueryResponse, TenantName,
    TenantOperation::{self, *},
    parse_request,
};
use lantern_check::{ReferenceTenant, compare_responses};
use parking_lot::Mutex;
use serde_json::{Value, from_value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    SimulatedCluster,
    mirrored::{create_schema, draw_operation},
};

pub(crate) const HISTORY_TENANT: &str = "history";
const CLIENT_COUNT: usize = 3;
/// With the first, history expires during the faults. The second outlasts the run and any clock jump.
const RETENTION_SECONDS: [u64; 2] = [6, 3650 * 86_400];

enum Event {
    Commit(CommitRequest),
    Restore(Position),
}

#[derive(Default)]
struct Transcript {
    /// Any other position leaves the data as it is.
    events: BTreeMap<Position, Event>,
    /// Each has the position of the original tenant that it must show.
    reads: Vec<QueryResponse>,
    /// Each target, with the position that it has copied, if any.
    copies: BTreeMap<TenantName, Option<Position>>,
}

pub(crate) struct HistoryClient {
    cluster: SimulatedCluster,
    name: TenantName,
    is_expiring: bool,
    transcript: Mutex<Transcript>,
}

fn create_query(at_position: Option<Position>) -> Value {
    json!({"at_position": at_position, "queries": [
        {"type": "scan", "select": ["*"]},
        {"type": "edges"},
        {"type": "count", "group_by": "tag"},
        {"type": "search", "text": {"field": "body", "query": "seal"}, "limit": 50, "select": []},
        {"type": "search", "vector": {"field": "embedding", "value": [1, 2], "exact": true}, "limit": 50, "select": []},
    ]})
}

fn parse_position(body: &Value) -> Option<Position> {
    body["position"].as_u64().map(Position)
}

impl HistoryClient {
    pub(crate) async fn create_tenant(cluster: &SimulatedCluster) -> Self {
        let (name, is_expiring) = (
            TenantName::new(HISTORY_TENANT).expect("the name is valid"),
            cluster.recorder.draw_flag(0.3),
        );
        let client =
            Self { cluster: cluster.clone(), name, is_expiring, transcript: Mutex::default() };
        cluster.repeat_request(&client.name, &PutSchema, create_schema().as_bytes()).await;
        let settings = json!({"retention_seconds": RETENTION_SECONDS[usize::from(!is_expiring)]});
        client.send_request(&client.name, &PutSettings, &settings).await;
        client.send_commit().await;
        client
    }

    pub(crate) async fn run_calls(&self, stop: &CancellationToken) {
        let random = &self.cluster.recorder;
        let run_client = async |_| {
            while !stop.is_cancelled() {
                match random.draw(0..24) {
                    0..3 => self.restore_position().await,
                    3..7 => self.read_position(Some(self.draw_position())).await,
                    7 => self.read_position(None).await,
                    8 => self.copy_position().await,
                    9 if !self.is_expiring => _ = self.call_tenant(Delete, json!({})).await,
                    9..13 => {
                        _ = self
                            .call_tenant(
                                random.choose(&[Checkpoint, Checkpoint, Compact]),
                                json!({}),
                            )
                            .await
                    }
                    _ => self.send_commit().await,
                }
                sleep(random.draw_duration(1..500)).await;
            }
        };
        join_all((0..CLIENT_COUNT).map(&run_client)).await;
    }

    async fn send_request(
        &self,
        tenant: &TenantName,
        operation: &TenantOperation,
        body: &Value,
    ) -> Value {
        let reply =
            self.cluster.repeat_request(tenant, operation, body.to_string().as_bytes()).await;
        serde_json::from_slice(&reply.body).unwrap_or_default()
    }

    /// Undeletes the tenant as often as that is necessary. Only an expiry may make the call fail.
    async fn call_via(
        &self,
        tenant: &TenantName,
        operation: TenantOperation,
        body: Value,
    ) -> Value {
        loop {
            let reply = self.send_request(tenant, &operation, &body).await;
            match reply["error"]["code"].as_str() {
                Some("tenant_not_found") => {
                    let undelete = json!({"request_id": self.draw_id()});
                    let reply = self.send_request(&self.name, &Restore, &undelete).await;
                    self.cluster
                        .recorder
                        .add_count("undeletes", parse_position(&reply).is_some().into());
                    continue;
                }
                Some("snapshot_expired") if self.is_expiring => {
                    self.cluster.recorder.add_count("expired positions", 1)
                }
                Some(_) => self
                    .cluster
                    .recorder
                    .record_failure(format!("history: {operation:?} {body} gave {reply}")),
                None => {}
            }
            return reply;
        }
    }

    async fn call_tenant(&self, operation: TenantOperation, body: Value) -> Value {
        self.call_via(&self.name, operation, body).await
    }

    fn draw_id(&self) -> String {
        format!("id{:x}", self.cluster.recorder.draw_seed())
    }

    fn draw_position(&self) -> Position {
        let (random, transcript) = (&self.cluster.recorder, self.transcript.lock());
        let positions = transcript.events.keys().rev().take(random.choose(&[4, 30, usize::MAX]));
        random.choose(&Vec::from_iter(positions.copied()))
    }

    fn record_event(&self, reply: &Value, event: Event) {
        if let Some(position) = parse_position(reply)
            && self.transcript.lock().events.insert(position, event).is_some()
        {
            self.cluster
                .recorder
                .record_failure(format!("history: position {position} was reused"));
        }
    }

    async fn send_commit(&self) {
        let random = &self.cluster.recorder;
        let operations = Vec::from_iter((0..random.draw(1..6)).map(|_| draw_operation(random, 12)));
        let body = json!({"request_id": self.draw_id(), "operations": operations});
        let reply = self.call_tenant(Commit, body.clone()).await;
        self.record_event(&reply, Event::Commit(from_value(body).expect("the commit is valid")));
    }

    async fn restore_position(&self) {
        let (request_id, position) = (self.draw_id(), self.draw_position());
        let mut reply = self
            .call_tenant(Restore, json!({"request_id": request_id, "position": position}))
            .await;
        if parse_position(&reply).is_none() {
            reply = self.call_tenant(Resolve, json!({"request_id": request_id})).await;
        }
        self.cluster.recorder.add_count("restores", parse_position(&reply).is_some().into());
        self.record_event(&reply, Event::Restore(position));

        // A request id keeps its outcome, whether or not the restore has undone its commit.
        let position = self.draw_position();
        let body = match &self.transcript.lock().events[&position] {
            Event::Commit(request) => json!(request),
            Event::Restore(_) => return,
        };
        let reply = self.call_tenant(Commit, body).await;
        if parse_position(&reply) != Some(position) {
            self.cluster
                .recorder
                .record_failure(format!("history: the commit at {position} was repeated: {reply}"));
        }
    }

    async fn read_position(&self, position: Option<Position>) {
        let min_position =
            position.or_else(|| self.transcript.lock().events.keys().next_back().copied());
        if let Ok(response) =
            from_value::<QueryResponse>(self.call_tenant(Query, create_query(position)).await)
        {
            if Some(response.position) < min_position {
                self.cluster
                    .recorder
                    .record_failure(format!("history: a read is before {min_position:?}"));
            }
            self.transcript.lock().reads.push(QueryResponse {
                stale: false,
                explain: None,
                position: position.unwrap_or(response.position),
                ..response
            });
        }
    }

    async fn copy_position(&self) {
        let (target, position) =
            (TenantName::new(&self.draw_id()).expect("the name is valid"), self.draw_position());
        self.transcript.lock().copies.insert(target.clone(), None);
        let body = json!({"request_id": "copy", "target": target, "position": position});
        if parse_position(
            &self.call_via(&target, CopyFrom { source: self.name.clone() }, body).await,
        )
        .is_some()
        {
            self.read_copy(&target, position).await;
            self.transcript.lock().copies.insert(target, Some(position));
            self.cluster.recorder.add_count("copies", 1);
        }
    }

    async fn read_copy(&self, target: &TenantName, position: Position) {
        let reply = self.send_request(target, &Query, &create_query(None)).await;
        let results = from_value(reply["results"].clone()).unwrap_or_default();
        self.transcript.lock().reads.push(QueryResponse {
            position,
            results,
            stale: false,
            explain: None,
        });
    }

    /// Checks the transcript and the bucket, and erases the tenants.
    pub(crate) async fn finish(&self) {
        self.read_position(None).await;
        let first_position =
            *self.transcript.lock().events.keys().next().expect("one commit is sent first");
        let (mut changes, mut after) =
            (Vec::<CommittedChange>::new(), Position(first_position.0 - 1));
        let mut cursor = Some(String::new());
        while !self.is_expiring
            && let Ok(page) = from_value::<ChangePage>(
                self.call_tenant(
                    GetChanges,
                    json!({"after": after, "cursor": cursor, "limit": 20}),
                )
                .await,
            )
            && !page.changes.is_empty()
        {
            // Only a cursor continues the last change, and only at the start of a page.
            let last_change = changes.last().filter(|_| cursor.as_deref() == Some(""));
            let positions =
                last_change.into_iter().chain(&page.changes).map(|change| change.position);
            if !positions.is_sorted_by(|left, right| left < right) {
                let message = format!("history: the page after {after} repeats a position");
                self.cluster.recorder.record_failure(message);
            }
            (after, cursor) = (page.position, page.cursor);
            changes.extend(page.changes);
        }
        let copies = self.transcript.lock().copies.clone();
        // Their runs have been rewritten since the first read.
        for (target, position) in &copies {
            if let Some(position) = position {
                self.read_copy(target, *position).await;
            }
        }
        if let Err(difference) = self.find_difference(changes) {
            self.cluster
                .recorder
                .record_failure(format!("history differs from the model: {difference}"));
        }
        self.cluster.verify_tenants(vec![self.name.clone()]).await;
        // An unanswered attempt of a copy that has failed since may still create its target.
        if copies.values().any(Option::is_none) {
            let max_hold_ms = self.cluster.configuration.bucket_profile.max_hold_ms;
            let max_hold = std::time::Duration::from_secs_f64(max_hold_ms / 1000.0);
            tokio::time::sleep(max_hold + crate::verdict::MAX_SWEPT_HOLD).await;
        }
        for tenant in [&self.name].into_iter().chain(copies.keys()) {
            self.send_request(tenant, &Delete, &json!({"purge": true})).await;
        }
    }

    fn find_difference(&self, changes: Vec<CommittedChange>) -> Result<(), Box<dyn Error>> {
        let transcript = self.transcript.lock();
        let mut model =
            ReferenceTenant::new(parse_request(create_schema().as_bytes())?, Position(0));
        let mut consumer = model.clone();
        for (position, event) in &transcript.events {
            model.set_position(Position(position.0 - 1));
            match event {
                Event::Commit(request) => _ = model.commit(request)?,
                Event::Restore(source_position) => _ = model.restore_position(*source_position),
            }
        }
        for parts in changes.chunk_by(|left, right| left.position == right.position) {
            let position = parts[0].position;
            let operations = parts.iter().flat_map(|part| part.operations.clone());
            let operations = operations.filter_map(|operation| match operation {
                ChangeOperation::Data(operation) => Some(operation),
                ChangeOperation::Schema(_) => None,
            });
            let request = CommitRequest {
                request_id: position.to_string(),
                operations: operations.collect(),
                ..Default::default()
            };
            consumer.set_position(Position(position.0 - 1));
            if !request.operations.is_empty() {
                consumer.commit(&request)?;
            }
        }
        model.set_position(Position(u64::MAX));
        consumer.set_position(Position(u64::MAX));
        let create_request = |position| from_value::<QueryRequest>(create_query(Some(position)));
        for response in &transcript.reads {
            compare_responses(response, &model.query(&create_request(response.position)?)?)
                .map_err(|difference| format!("at {}: {difference}", response.position))?;
            self.cluster.recorder.add_count("past reads", 1);
        }
        for &position in transcript.events.keys().filter(|_| !self.is_expiring) {
            let request = create_request(position)?;
            let mut responses = [consumer.query(&request)?, model.query(&request)?];
            // A restore brings old versions back, which no operation can do.
            let results = responses.iter_mut().flat_map(|response| &mut response.results);
            results
                .flat_map(|result| result.rows.iter_mut().flatten())
                .for_each(|row| row.version = position);
            compare_responses(&responses[0], &responses[1])
                .map_err(|difference| format!("the feed at {position}: {difference}"))?;
            self.cluster.recorder.add_count("reproduced positions", 1);
        }
        Ok(())
    }
}
