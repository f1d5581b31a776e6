//! The check after a run on a damaged bucket: every tenant can be deleted and created again.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{PositionResponse, TenantName, TenantOperation};
use lantern_log::{
    MANIFEST_PREFIX,
    format::{HEADER_BYTES, SlotObject, decode_manifest},
    parse_manifest_key, parse_pack_key,
};
use lantern_node::NodeRequest;
use tokio::time::{sleep, timeout};

use crate::{
    SimulatedCluster, Simulation,
    clients::{LONG_TIMEOUT, RETRY_DELAY, draw_client_timeout},
    cluster::SendError,
    invariants::parse_slot_key,
    verdict::MAX_SWEPT_HOLD,
};

const DELETION_TIMEOUT: Duration = Duration::from_secs(120);

impl SimulatedCluster {
    /// Deletes `tenant`, with `purge` only once an error has asked for that. It may ask only if the
    /// tenant `may_have_retention`, or if its manifest is damaged.
    async fn delete_damaged_tenant(&self, tenant: &TenantName, may_have_retention: bool) {
        let object = self.store.inspect_object(&format!("{MANIFEST_PREFIX}{tenant}/manifest"));
        let may_need_purge =
            may_have_retention || decode_manifest(tenant, &object.unwrap_or_default()).is_err();
        let (operation, mut body) = (TenantOperation::Delete, &b""[..]);
        loop {
            match self
                .send_request(
                    self.choose_node(),
                    tenant,
                    &operation,
                    body,
                    draw_client_timeout(self),
                )
                .await
            {
                Ok(reply) if reply.status < 429 => return,
                Err(SendError::PurgeRequired) => {
                    if !may_need_purge {
                        self.recorder.record_failure(format!(
                            "erasure: {tenant} needs purge with an intact manifest and no retention"
                        ));
                    }
                    body = br#"{"purge": true}"#;
                }
                _ => {}
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Deletes `tenant` with its history, and with the histories of its predecessors.
    pub(crate) async fn purge_name(&self, tenant: &TenantName) {
        let body = r#"{"purge": true}"#.into();
        let mut request = NodeRequest::new(tenant.clone(), TenantOperation::Delete, body);
        request.conditions.is_operator = true;
        let send_request =
            || self.send_node_request(self.choose_node(), request.clone(), LONG_TIMEOUT);
        while !send_request().await.is_ok_and(|reply| reply.status < 429) {
            sleep(RETRY_DELAY).await;
        }
    }
}

impl Simulation {
    pub(crate) async fn check_erasure(&mut self) {
        let (cluster, recorder) = (&self.cluster, &self.cluster.recorder);
        // These repeat a call that gets `corruption` for ever, and expect their tenant to exist.
        self.mirrored_tasks.drain(..).for_each(|task| task.abort());
        // An object that lands after the last listing of its tenant is outside the promise.
        sleep(self.get_max_hold().max(MAX_SWEPT_HOLD)).await;
        let keys = cluster.store.inspect_keys(MANIFEST_PREFIX);
        let tenants: Vec<_> = keys.iter().filter_map(|key| parse_manifest_key(key)).collect();
        let tenants_without_retention = self.list_tenants();
        let erase_tenant = async |tenant: &TenantName| {
            let old_position = cluster.reported_positions.lock().get(tenant).copied();
            cluster
                .delete_damaged_tenant(tenant, !tenants_without_retention.contains(tenant))
                .await;
            let reply = cluster.repeat_request(tenant, &TenantOperation::PutSchema, b"{}").await;
            let response = serde_json::from_slice::<PositionResponse>(&reply.body).ok();
            if response.map(|response| response.position) <= old_position {
                recorder.record_failure(format!(
                    "erasure: {tenant} had {old_position:?}, then {reply:?}"
                ));
            }
            cluster.purge_name(tenant).await;
            recorder.add_count("erasures after damage", 1);
        };
        if timeout(DELETION_TIMEOUT, join_all(tenants.iter().map(erase_tenant))).await.is_err() {
            return recorder
                .record_failure(format!("erasure: it took more than {DELETION_TIMEOUT:?}"));
        }
        let may_hold_records = |key: &str| {
            let is_segment = parse_slot_key(key).is_some_and(|(stream, slot)| {
                match cluster.read_slot(stream, slot) {
                    Some(SlotObject::Seal) => false,
                    Some(SlotObject::Segment(segment)) => {
                        segment.iterate_batches().next().is_some()
                    }
                    None => cluster
                        .store
                        .inspect_object(key)
                        .is_some_and(|object| object.len() > HEADER_BYTES),
                }
            });
            is_segment || parse_pack_key(key).is_some()
        };
        self.wait_for_erasure("erased", may_hold_records).await;
    }
}
