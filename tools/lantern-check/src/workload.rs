//! A seeded generator of checkable calls to one tenant, independent of transport and clock.
//!
//! The driver takes a [`Call`], delivers it to any node in any way (late, twice, never), and
//! hands back the reply. Any number of calls may be in flight. At the end it settles unknown
//! transactions, sends the audit call, and checks the history:
//!
//! ```text
//! create the tenant with workload.get_schema()
//! many times, concurrently:  call = generate_call(now);  record_delivery(&call, now, reply)
//! until none is left:        generate_settlement_calls(now), each delivered and recorded
//! until it succeeds:         generate_audit_call(now), delivered and recorded
//! workload.get_history().check(options)
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use lantern_api::{QueryResponse, TenantOperation};
use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::chunk::{Chunk, ChunkFormat, MAX_EDGE_COUNT, format_id, get_rows};
use crate::history::*;
use crate::reply::{is_transient_error, parse_commit_reply, parse_reply, parse_status_reply};

const FORMAT: ChunkFormat = ChunkFormat { run_id: 1, dimension_count: 8 };
/// Few keys, so that transactions conflict and reads race with them.
const CHUNK_KEYS: std::ops::Range<u32> = 0..24;
const COUNTER_KEYS: std::ops::Range<u32> = 100..102;
const ACCOUNT_KEYS: std::ops::Range<u32> = 102..108;
/// Edges point to ids that are never deleted, since a delete removes incoming edges too.
const FIRST_TARGET_KEY: u32 = 1_000;
/// Duplicates, resolves and lookups pick among this many recent transactions.
const RECENT_TRANSACTION_COUNT: usize = 12;

/// One request to the tenant.
#[derive(Clone, Debug)]
pub struct Call {
    pub operation: TenantOperation,
    pub body: Vec<u8>,
    sent_at: Duration,
    subject: Subject,
}

impl Call {
    /// The transaction that the call commits, resolves or looks up.
    pub fn get_transaction_id(&self) -> Option<TransactionId> {
        match self.subject {
            Subject::Transaction(id) => Some(id),
            Subject::Read { .. } => None,
        }
    }
}

#[derive(Clone, Debug)]
enum Subject {
    Transaction(TransactionId),
    Read { chunk_keys: Vec<u32>, min_position: Option<u64> },
}

/// What became of a call.
#[derive(Clone, Copy, Debug)]
pub enum Delivery<'a> {
    Response {
        status: u16,
        body: &'a [u8],
    },
    /// No node received the call.
    NotSent,
    /// A node may have received the call.
    Unanswered,
}

pub struct Workload {
    random: SmallRng,
    history: History,
    unix_time_origin: Option<Duration>,
    /// The request id and body of each transaction.
    requests: Vec<(String, Vec<u8>)>,
    /// The newest version and value seen of each counter and account.
    known_rows: BTreeMap<u32, (u64, i32)>,
    highest_position: u64,
}

impl Workload {
    /// Use one workload for each tenant, on an empty tenant. `unix_time_origin` is the Unix time
    /// at which the driver's clock reads zero; given it, half the request ids are UUIDv7.
    pub fn new(seed: u64, unix_time_origin: Option<Duration>) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            history: History::default(),
            unix_time_origin,
            requests: Vec::new(),
            known_rows: BTreeMap::new(),
            highest_position: 0,
        }
    }

    /// The body of the `PUT` that creates the tenant.
    pub fn get_schema(&self) -> Vec<u8> {
        FORMAT.get_schema().to_string().into_bytes()
    }

    pub fn get_history(&self) -> &History {
        &self.history
    }

    /// A random call, which counts as sent at `now`.
    pub fn generate_call(&mut self, now: Duration) -> Call {
        let recent_count = self.requests.len().min(RECENT_TRANSACTION_COUNT);
        let age = self.random.random_range(0..recent_count.max(1));
        let recent =
            self.requests.len().checked_sub(age + 1).map(|index| TransactionId(index as u32));
        match (self.random.random_range(0..100), recent) {
            (0..10, Some(id)) => self.create_retry(id, now),
            (10..14, Some(id)) => self.create_resolve(id, now),
            (14..17, Some(id)) => {
                let request_id = self.requests[id.0 as usize].0.clone();
                let operation = TenantOperation::GetRequest { request_id };
                Call {
                    operation,
                    body: Vec::new(),
                    sent_at: now,
                    subject: Subject::Transaction(id),
                }
            }
            (17..47, _) => {
                let count = self.random.random_range(1..=CHUNK_KEYS.len());
                let keys = self.sample_keys(CHUNK_KEYS, count);
                let min_position = [None, None, Some(0), Some(self.highest_position)];
                let choice = self.random.random_range(0..min_position.len());
                create_read(keys, min_position[choice], now)
            }
            (47..57, _) => self.generate_conditional_commit(COUNTER_KEYS, &[1], now),
            (57..67, _) => {
                let amount = self.random.random_range(1..100);
                self.generate_conditional_commit(ACCOUNT_KEYS, &[-amount, amount], now)
            }
            _ => self.generate_chunk_commit(now),
        }
    }

    /// An unconditional transaction that writes or deletes one to three chunks.
    pub fn generate_chunk_commit(&mut self, now: Duration) -> Call {
        let writer = self.history.get_next_transaction_id();
        let count = self.random.random_range(1..=3);
        let (mut writes, mut operations) = (Vec::new(), Vec::new());
        for key in self.sample_keys(CHUNK_KEYS, count) {
            if self.random.random_ratio(1, 6) {
                writes.push(Write { key, value: None });
                append_operation(json!({"op": "delete", "id": format_id(key)}), &mut operations);
                continue;
            }
            let edge_count = self.random.random_range(1..=MAX_EDGE_COUNT);
            let targets = &self.sample_keys(FIRST_TARGET_KEY..FIRST_TARGET_KEY + 8, edge_count);
            let vector =
                &[(); FORMAT.dimension_count].map(|()| self.random.random_range(-1.0..1.0));
            let (attributes, text) = (&[][..], &[&b"sealing the log"[..]][..]);
            let chunk =
                Chunk { key, writer, replaces_edges: true, attributes, text, vector, targets };
            FORMAT.append_operations(&chunk, &mut operations);
            writes.push(Write { key, value: Some(edge_count as i32) });
        }
        self.begin_transaction(&writes, &[], operations, now)
    }

    /// Adds each delta to a row of `keys`, provided that the row is as this client last saw it.
    fn generate_conditional_commit(
        &mut self,
        keys: std::ops::Range<u32>,
        deltas: &[i32],
        now: Duration,
    ) -> Call {
        let revision = FORMAT.get_revision(self.history.get_next_transaction_id());
        let (mut writes, mut preconditions, mut operations) = (Vec::new(), Vec::new(), Vec::new());
        for (key, delta) in self.sample_keys(keys, deltas.len()).into_iter().zip(deltas) {
            let known = self.known_rows.get(&key);
            let value = known.map_or(0, |known| known.1) + delta;
            preconditions.push(Precondition { key, version: known.map(|known| known.0) });
            writes.push(Write { key, value: Some(value) });
            let (id, fields) = (format_id(key), json!({"revision": revision, "value": value}));
            let operation = match self.random.random_range(0..3) {
                0 if known.is_some() => {
                    json!({"op": "patch_where", "filter": {"$id": id}, "set": fields})
                }
                1 => json!({"op": "patch", "id": id, "set": fields, "create": true}),
                _ => json!({"op": "upsert", "id": id, "fields": fields}),
            };
            append_operation(operation, &mut operations);
        }
        self.begin_transaction(&writes, &preconditions, operations, now)
    }

    fn sample_keys(&mut self, keys: std::ops::Range<u32>, count: usize) -> Vec<u32> {
        let indexes = sample(&mut self.random, keys.len(), count);
        indexes.into_iter().map(|index| keys.start + index as u32).collect()
    }

    /// `operations` holds JSON objects, each followed by a comma.
    fn begin_transaction(
        &mut self,
        writes: &[Write],
        preconditions: &[Precondition],
        mut operations: Vec<u8>,
        now: Duration,
    ) -> Call {
        let id = self.history.begin_transaction(now, writes, preconditions);
        let request_id = match self.unix_time_origin.filter(|_| self.random.random()) {
            Some(origin) => {
                let millis = (origin + now).as_millis() as u64;
                let builder =
                    uuid::Builder::from_unix_timestamp_millis(millis, &self.random.random());
                builder.into_uuid().to_string()
            }
            None => format!("request-{}", id.0),
        };
        let preconditions: Value = (preconditions.iter())
            .map(|required| json!({"id": format_id(required.key), "version": required.version}))
            .collect();
        operations.pop();
        let head = format!(
            r#"{{"request_id":"{request_id}","preconditions":{preconditions},"operations":["#
        );
        let body = [head.as_bytes(), &operations, b"]}"].concat();
        self.requests.push((request_id, body.clone()));
        Call {
            operation: TenantOperation::Commit,
            body,
            sent_at: now,
            subject: Subject::Transaction(id),
        }
    }

    fn create_retry(&mut self, id: TransactionId, now: Duration) -> Call {
        self.history.begin_retry(id);
        let body = self.requests[id.0 as usize].1.clone();
        Call {
            operation: TenantOperation::Commit,
            body,
            sent_at: now,
            subject: Subject::Transaction(id),
        }
    }

    fn create_resolve(&self, id: TransactionId, now: Duration) -> Call {
        let body = json!({"request_id": self.requests[id.0 as usize].0}).to_string().into_bytes();
        Call {
            operation: TenantOperation::Resolve,
            body,
            sent_at: now,
            subject: Subject::Transaction(id),
        }
    }

    /// The same request as a new attempt. Every delivery of a body needs its own `Call`.
    pub fn repeat_call(&mut self, call: &Call, now: Duration) -> Call {
        match (&call.operation, &call.subject) {
            (TenantOperation::Commit, Subject::Transaction(id)) => self.create_retry(*id, now),
            _ => Call { sent_at: now, ..call.clone() },
        }
    }

    /// A `resolve` of the transaction that `commit` sends, or `None` if it sends none.
    pub fn generate_resolve_call(&self, commit: &Call, now: Duration) -> Option<Call> {
        Some(self.create_resolve(commit.get_transaction_id()?, now))
    }

    /// A retry or a resolve for each transaction whose outcome is still unknown.
    pub fn generate_settlement_calls(&mut self, now: Duration) -> Vec<Call> {
        let unknown = self.history.find_unknown_transactions().into_iter();
        unknown
            .map(|id| match self.random.random() {
                true => self.create_retry(id, now),
                false => self.create_resolve(id, now),
            })
            .collect()
    }

    /// A retry of every committed transaction. Each must replay its position.
    pub fn generate_replay_calls(&mut self, now: Duration) -> Vec<Call> {
        let mut ids: Vec<_> = (0..self.requests.len() as u32).map(TransactionId).collect();
        ids.retain(|id| {
            matches!(self.history.get_outcome(*id), TransactionOutcome::Committed { .. })
        });
        ids.into_iter().map(|id| self.create_retry(id, now)).collect()
    }

    /// A linearizable read of every row in every model.
    pub fn generate_audit_call(&self, now: Duration) -> Call {
        create_read(CHUNK_KEYS.collect(), None, now)
    }

    /// Records what became of `call`, once. Returns whether it got a final answer, as opposed to
    /// one that calls for [`Self::repeat_call`].
    pub fn record_delivery(&mut self, call: &Call, now: Duration, delivery: Delivery) -> bool {
        let result = match &call.subject {
            Subject::Transaction(id) => self.record_transaction_reply(call, *id, now, delivery),
            Subject::Read { chunk_keys, min_position } => {
                let (sent_at, min_position) = (call.sent_at, *min_position);
                let read = Read { sent_at, received_at: now, min_position, position: 0 };
                self.record_read_reply(read, chunk_keys, delivery)
            }
        };
        result.unwrap_or_else(|message| {
            let message = format!("{:?} of {:?}: {message}", call.operation, call.subject);
            self.history.record_violation(Promise::ValidAnswer, message);
            true
        })
    }

    fn record_transaction_reply(
        &mut self,
        call: &Call,
        id: TransactionId,
        now: Duration,
        delivery: Delivery,
    ) -> Result<bool, String> {
        let reply = match (delivery, call.operation == TenantOperation::Commit) {
            (Delivery::Response { status, body }, true) => parse_commit_reply(status, body)?,
            (Delivery::Response { status, body }, false) => parse_status_reply(status, body)?,
            (Delivery::NotSent, true) => Reply::Refused,
            _ => Reply::Unknown,
        };
        self.history.record_reply(id, call.sent_at, now, reply);
        if let Reply::Committed { position, .. } | Reply::Replayed { position } = reply {
            self.highest_position = self.highest_position.max(position);
            for Write { key, value } in self.history.get_writes(id).to_vec() {
                self.remember_row(key, position, value.unwrap_or_default());
            }
        }
        Ok(!matches!(reply, Reply::Refused | Reply::Unknown))
    }

    fn record_read_reply(
        &mut self,
        read: Read,
        chunk_keys: &[u32],
        delivery: Delivery,
    ) -> Result<bool, String> {
        let Delivery::Response { status, body } = delivery else { return Ok(false) };
        let Ok(response) = parse_reply::<QueryResponse>(status, body, is_transient_error)? else {
            return Ok(false);
        };
        let mut observations = FORMAT.observe_chunks(chunk_keys, &response);
        let rows = response.results.last().map(get_rows).unwrap_or_default();
        for key in COUNTER_KEYS.chain(ACCOUNT_KEYS) {
            let row = rows.iter().find(|row| row.id == format_id(key));
            let state = row.map_or(RowState::Absent, |row| FORMAT.observe_row(row));
            if let RowState::Present { version, value, .. } = state {
                self.remember_row(key, version, value);
            }
            observations.push(Observation { key, state });
        }
        let accounts =
            rows.iter().filter(|row| ACCOUNT_KEYS.into_iter().any(|key| row.id == format_id(key)));
        let balance: i64 = accounts.filter_map(|row| row.fields.get("value")?.as_i64()).sum();
        if balance != 0 {
            let message =
                format!("the accounts sum to {balance} at position {}", response.position);
            self.history.record_violation(Promise::StrictSerializability, message);
        }
        self.highest_position = self.highest_position.max(response.position.0);
        self.history.record_read(Read { position: response.position.0, ..read }, observations);
        Ok(true)
    }

    fn remember_row(&mut self, key: u32, version: u64, value: i32) {
        let known = self.known_rows.entry(key).or_default();
        *known = (*known).max((version, value));
    }
}

fn append_operation(operation: Value, operations: &mut Vec<u8>) {
    operations.extend(format!("{operation},").into_bytes());
}

/// Reads `chunk_keys` in all four models, and every counter and account.
fn create_read(chunk_keys: Vec<u32>, min_position: Option<u64>, now: Duration) -> Call {
    let mut queries = FORMAT.create_queries(&chunk_keys);
    let ids: Vec<_> = COUNTER_KEYS.chain(ACCOUNT_KEYS).map(format_id).collect();
    queries.push(json!({"type": "get", "ids": ids}));
    let body = json!({"min_position": min_position, "queries": queries}).to_string().into_bytes();
    let subject = Subject::Read { chunk_keys, min_position };
    Call { operation: TenantOperation::Query, body, sent_at: now, subject }
}
