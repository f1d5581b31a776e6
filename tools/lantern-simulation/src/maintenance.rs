//! The client that checkpoints, compacts, changes the schema and rereads pinned snapshots.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::{ErrorCode, PinnedSnapshot, Position, TenantOperation};
use lantern_node::NodeReply;
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::clients::{TenantClient, draw_client_timeout, parse_error_code};

/// Longer than any run and any clock jump.
const PIN_LIFETIME: Duration = Duration::from_secs(30 * 86_400);

pub(crate) struct MaintenanceClient {
    client: TenantClient,
    /// The pinned position, and the first answer that was read at it.
    pin: Option<(Position, Option<Bytes>)>,
    /// Pins of one position are one pin, and an unpin can arrive late, so these are not reused.
    highest_unpinned_position: Option<Position>,
}

impl MaintenanceClient {
    pub(crate) fn new(client: TenantClient) -> Self {
        Self { client, pin: None, highest_unpinned_position: None }
    }

    pub(crate) async fn run_calls(mut self, stop: CancellationToken) -> Self {
        let random = self.client.cluster.recorder.clone();
        while !stop.is_cancelled() {
            let field = format!("extra{}", random.draw(0..2));
            let (operation, body) = match random.draw(0..12) {
                0..3 => (TenantOperation::Checkpoint, json!({})),
                3..5 => (TenantOperation::Compact, json!({})),
                5 => {
                    (random.choose(&[TenantOperation::Warm, TenantOperation::Describe]), json!({}))
                }
                6 => {
                    (TenantOperation::PutSchema, json!({"text": {field: {"language": "english"}}}))
                }
                7 => (TenantOperation::DropField { name: field }, json!({})),
                _ => match &self.pin {
                    None => (
                        TenantOperation::PinSnapshot,
                        json!({"ttl_seconds": PIN_LIFETIME.as_secs()}),
                    ),
                    Some((position, _)) if random.draw_flag(0.85) => {
                        (TenantOperation::Query, create_snapshot_query(*position))
                    }
                    Some((position, _)) => {
                        let position = *position;
                        (self.pin, self.highest_unpinned_position) = (None, Some(position));
                        (TenantOperation::UnpinSnapshot { position }, json!({}))
                    }
                },
            };
            let TenantClient { cluster, name, .. } = &self.client;
            let (body, client_timeout) = (body.to_string(), draw_client_timeout(cluster));
            let request = cluster.send_request(
                cluster.choose_node(),
                name,
                &operation,
                body.as_bytes(),
                client_timeout,
            );
            if let Some(Ok(reply)) = stop.run_until_cancelled(request).await {
                self.check_reply(&operation, reply);
            }
            sleep(random.draw_duration(50..3000)).await;
        }
        self
    }

    /// Reads the pinned snapshot once more, which must give the same answer as before.
    pub(crate) async fn audit_snapshot(&mut self) {
        if let Some((position, _)) = self.pin {
            let body = create_snapshot_query(position).to_string();
            let reply = self
                .client
                .cluster
                .repeat_request(&self.client.name, &TenantOperation::Query, body.as_bytes())
                .await;
            self.check_reply(&TenantOperation::Query, reply);
        }
    }

    fn check_reply(&mut self, operation: &TenantOperation, reply: NodeReply) {
        let (recorder, name) = (&self.client.cluster.recorder, &self.client.name);
        match (operation, parse_error_code(&reply), &mut self.pin) {
            (_, Some(ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::Timeout), _) => {}
            // A repeated attempt finds the pin already removed.
            (TenantOperation::UnpinSnapshot { .. }, Some(ErrorCode::SnapshotExpired), _) => {}
            (_, Some(_), _) => {
                recorder.record_failure(format!("{operation:?} on {name}: {reply:?}"))
            }
            (TenantOperation::PinSnapshot, None, pin) => {
                let position = serde_json::from_slice(&reply.body)
                    .ok()
                    .map(|pin: PinnedSnapshot| pin.position);
                *pin = position
                    .filter(|_| position > self.highest_unpinned_position)
                    .map(|position| (position, None));
            }
            (TenantOperation::Query, None, Some((position, Some(first_answer)))) => {
                recorder.add_count("reread snapshots", 1);
                if *first_answer != reply.body {
                    let answers = format!("{first_answer:?}, then {:?}", reply.body);
                    recorder.record_failure(format!(
                        "snapshot {position} of {name} changed: {answers}"
                    ));
                }
            }
            (TenantOperation::Query, None, Some((_, answer))) => *answer = Some(reply.body),
            _ => {}
        }
    }
}

/// Reads every row, vector and edge, and the BM25 scores, which depend on all live postings.
fn create_snapshot_query(position: Position) -> Value {
    json!({"at_position": position, "queries": [
        {"type": "scan", "select": ["*"]},
        {"type": "edges"},
        {"type": "search", "text": {"field": "body", "query": "sealing"}, "limit": 100, "select": []},
    ]})
}
