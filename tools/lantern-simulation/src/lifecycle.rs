//! A tenant that is deleted and recreated while clients write and read it, and its checker.
//!
//! Positions continue across incarnations, and a delete reports the last position of the
//! incarnation that it ends. So a row belongs to a deleted incarnation exactly when its version is
//! at most the position of some delete. Such a position must not be readable, whatever the retention.

use std::{sync::Arc, time::Duration};

use lantern_api::{ErrorCode, Position, TenantName, TenantOperation};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    SimulatedCluster,
    clients::{RETRY_DELAY, draw_client_timeout, parse_error_code},
    cluster::SendError,
};

pub(crate) const RECREATED_TENANT: &str = "recreated";

/// Longer than any run and any clock jump.
pub(crate) const RETENTION_SECONDS: u64 = 3650 * 86_400;

#[derive(Clone, Debug)]
enum Outcome {
    /// The tenant existed at `position`: it was created, described by a schema write, or written.
    Written {
        position: u64,
        row_id: Option<String>,
    },
    Deleted {
        position: u64,
    },
    /// A delete that may take effect at any later time.
    MaybeDeleted,
    /// A restore to `position` that may take effect at any later time.
    MaybeRestored {
        position: u64,
    },
    /// The ids and versions of all rows.
    Read {
        position: u64,
        rows: Vec<(String, u64)>,
    },
    NotFound,
}

#[derive(Clone, Debug)]
struct Event {
    send_time: Duration,
    reply_time: Duration,
    outcome: Outcome,
}

#[derive(Clone)]
pub(crate) struct LifecycleClient {
    cluster: SimulatedCluster,
    pub(crate) name: TenantName,
    events: Arc<Mutex<Vec<Event>>>,
}

impl LifecycleClient {
    pub(crate) fn new(cluster: &SimulatedCluster) -> Self {
        let name = TenantName::new(RECREATED_TENANT).expect("the name is valid");
        Self { cluster: cluster.clone(), name, events: Arc::default() }
    }

    pub(crate) async fn run_calls(self, stop: CancellationToken) {
        let random = &self.cluster.recorder;
        while !stop.is_cancelled() {
            let operation = match random.draw(0..23) {
                0..2 => TenantOperation::Delete,
                2..6 => TenantOperation::PutSchema,
                6 => TenantOperation::Checkpoint,
                7..12 => TenantOperation::Query,
                20..22 => TenantOperation::PutSettings,
                22 => self.create_predecessor_read(),
                _ => TenantOperation::Commit,
            };
            stop.run_until_cancelled(self.send_operation(operation)).await;
            sleep(random.draw_duration(20..1000)).await;
        }
    }

    fn create_predecessor_read(&self) -> TenantOperation {
        let last_read = self.events.lock().iter().rev().find_map(|event| match event.outcome {
            Outcome::Deleted { position } => {
                Some(TenantOperation::DescribeAt { position: Position(position) })
            }
            _ => None,
        });
        last_read.unwrap_or(TenantOperation::Query)
    }

    /// Repeats an operation until it has a definite outcome.
    pub(crate) async fn repeat_operation(&self, operation: TenantOperation) {
        while !self.send_operation(operation.clone()).await {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Records a delete that is being sent now, and may take effect at any later time.
    pub(crate) fn record_pending_delete(&self) {
        self.record_pending_change(Outcome::MaybeDeleted);
    }

    /// The same for a restore to `position`.
    pub(crate) fn record_pending_restore(&self, position: u64) {
        self.record_pending_change(Outcome::MaybeRestored { position });
    }

    fn record_pending_change(&self, outcome: Outcome) {
        let (send_time, reply_time) = (self.cluster.recorder.now(), Duration::MAX);
        self.events.lock().push(Event { send_time, reply_time, outcome });
    }

    /// Records that the pending changes have been answered, so that no copy may take effect later.
    pub(crate) fn finish_pending_changes(&self) {
        let now = self.cluster.recorder.now();
        self.events
            .lock()
            .iter_mut()
            .for_each(|event| event.reply_time = event.reply_time.min(now));
    }

    /// Makes one attempt, records it, and returns whether it has a definite outcome.
    async fn send_operation(&self, operation: TenantOperation) -> bool {
        let (cluster, recorder) = (&self.cluster, &self.cluster.recorder);
        let send_time = recorder.now();
        let row_id = format!("row{}", send_time.as_nanos());
        let body = match operation {
            TenantOperation::Commit => {
                json!({"request_id": row_id, "operations": [{"op": "upsert", "id": row_id, "fields": {}}]})
            }
            TenantOperation::Query => json!({"queries": [{"type": "scan"}]}),
            TenantOperation::PutSettings => json!({"retention_seconds": RETENTION_SECONDS}),
            _ => json!({}),
        };
        if operation == TenantOperation::Delete {
            self.record_pending_delete();
        }
        let (body, client_timeout) = (body.to_string(), draw_client_timeout(cluster));
        let result = cluster
            .send_request(
                cluster.choose_node(),
                &self.name,
                &operation,
                body.as_bytes(),
                client_timeout,
            )
            .await;
        let reply: Value = result
            .as_ref()
            .map_or(Value::Null, |reply| serde_json::from_slice(&reply.body).unwrap_or_default());
        let position = reply["position"].as_u64().unwrap_or_default();
        let outcome = match (result.as_ref().map(parse_error_code), &operation) {
            (Ok(None), TenantOperation::Delete) => Some(Outcome::Deleted { position }),
            (Ok(None), TenantOperation::Query) => {
                Some(Outcome::Read { position, rows: parse_rows(&reply) })
            }
            (Ok(None), TenantOperation::Commit) => {
                Some(Outcome::Written { position, row_id: Some(row_id) })
            }
            (Ok(None), TenantOperation::PutSettings) => return true,
            (Ok(Some(ErrorCode::SnapshotExpired)), TenantOperation::DescribeAt { .. }) => {
                recorder.add_count("hidden predecessors", 1);
                return true;
            }
            (Ok(None), TenantOperation::DescribeAt { .. }) => {
                recorder.record_failure(format!(
                    "history of {}: a predecessor was read: {reply}",
                    self.name
                ));
                return true;
            }
            (Ok(None), _) => Some(Outcome::Written { position, row_id: None }),
            // A delete can end the incarnation, lose its reply, be repeated and then find nothing.
            (Ok(Some(ErrorCode::TenantNotFound)), _) => Some(Outcome::NotFound),
            (
                Ok(Some(ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::Timeout))
                | Err(_),
                _,
            ) => None,
            (Ok(Some(_)), _) => {
                recorder.record_failure(format!("{operation:?} on {}: {reply}", self.name));
                None
            }
        };
        let (mut events, reply_time) = (self.events.lock(), recorder.now());
        match (&outcome, &result) {
            (Some(Outcome::Deleted { .. }), _) | (_, Err(SendError::ConnectionRefused)) => {
                events.retain(|event| event.send_time != send_time);
            }
            (Some(_), _) => {
                let attempts = events.iter_mut().filter(|event| event.send_time == send_time);
                attempts.for_each(|event| event.reply_time = reply_time);
            }
            (None, _) => {}
        }
        events.extend(outcome.clone().map(|outcome| Event { send_time, reply_time, outcome }));
        outcome.is_some()
    }

    /// Compares each event with every event that was answered before it was sent.
    pub(crate) fn check_history(&self) {
        let events = self.events.lock();
        let delete_count =
            events.iter().filter(|event| matches!(event.outcome, Outcome::Deleted { .. })).count();
        self.cluster.recorder.add_count("tenant deletions", delete_count as u64);
        for later in events.iter() {
            for earlier in events.iter().filter(|earlier| earlier.reply_time < later.send_time) {
                if let Some(rule) = find_broken_rule(&events, earlier, later) {
                    let message =
                        format!("history of {}: {rule}: {earlier:?}, then {later:?}", self.name);
                    return self.cluster.recorder.record_failure(message);
                }
            }
        }
    }
}

fn parse_rows(reply: &Value) -> Vec<(String, u64)> {
    let rows = reply["results"][0]["rows"].as_array().into_iter().flatten();
    rows.filter_map(|row| Some((row["id"].as_str()?.to_owned(), row["version"].as_u64()?)))
        .collect()
}

fn find_broken_rule(events: &[Event], earlier: &Event, later: &Event) -> Option<&'static str> {
    let may_be_between =
        |event: &Event| event.send_time < later.reply_time && event.reply_time > earlier.send_time;
    let may_be_deleted_between = |position: u64| {
        events.iter().any(|delete| {
            let is_relevant = match delete.outcome {
                Outcome::Deleted { position: last_position } => last_position >= position,
                Outcome::MaybeDeleted => true,
                _ => false,
            };
            is_relevant && may_be_between(delete)
        })
    };
    let may_be_undone_by_restore = |version: u64| {
        events.iter().any(|restore| {
            matches!(restore.outcome, Outcome::MaybeRestored { position } if position < version)
                && may_be_between(restore)
        })
    };
    let (earlier_position, earlier_rows) = match &earlier.outcome {
        Outcome::Written { position, row_id } => {
            (*position, row_id.iter().map(|id| (id, position)).collect())
        }
        Outcome::Read { position, rows } => {
            (*position, rows.iter().map(|(id, version)| (id, version)).collect())
        }
        Outcome::Deleted { position } => (*position, Vec::new()),
        Outcome::MaybeDeleted | Outcome::MaybeRestored { .. } | Outcome::NotFound => return None,
    };
    let is_after_delete = matches!(earlier.outcome, Outcome::Deleted { .. });
    match &later.outcome {
        Outcome::Written { position, row_id: Some(_) } if *position <= earlier_position => {
            Some("a position was reused")
        }
        Outcome::Written { position, .. }
        | Outcome::Read { position, .. }
        | Outcome::Deleted { position }
            if *position < earlier_position =>
        {
            Some("the position went back")
        }
        Outcome::Read { rows, .. } if is_after_delete => rows
            .iter()
            .any(|(_, version)| *version <= earlier_position)
            .then_some("a deleted row came back"),
        Outcome::Read { rows, .. } => {
            let is_complete = earlier_rows.iter().all(|&(id, &version)| {
                rows.iter().any(|(other, _)| other == id) || may_be_undone_by_restore(version)
            });
            (!is_complete && !may_be_deleted_between(earlier_position)).then_some("a row was lost")
        }
        Outcome::NotFound if !is_after_delete && !may_be_deleted_between(earlier_position) => {
            Some("the tenant was lost")
        }
        _ => None,
    }
}
