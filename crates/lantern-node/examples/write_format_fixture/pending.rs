//! The fixture `pending`: a database with an interrupted restore and an interrupted replacement.

use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::ProgressBar;
use lantern_api::{Epoch, TenantName, TenantOperation::*};
use lantern_backup::{
    ClusterConnection, Database, PENDING_RESTORES_KEY, RestoreOptions, replace_tenant,
    restore_database,
};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_node::{Layout, Node, NodeRequest};
use lantern_runtime::Runtime;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{commit_chunk, create_backup, get_reply, send_request, start_node};

/// Fails after its first purge, which leaves a replacement without the old tenant and the new one.
struct FailingConnection<'a>(&'a Node);

impl ClusterConnection for FailingConnection<'_> {
    async fn find_incarnation(&self, name: &TenantName) -> Result<Option<Epoch>> {
        let reply = get_reply(self.0, name.as_str(), GetGeneration, json!({})).await;
        Ok(serde_json::from_slice::<Value>(&reply.body)?["incarnation"].as_u64().map(Epoch))
    }

    async fn purge_tenant(&self, name: &TenantName, _: Epoch) -> Result<()> {
        purge_tenant(self.0, name.clone()).await;
        bail!("the connection is closed")
    }
}

async fn purge_tenant(node: &Node, name: TenantName) {
    let mut request = NodeRequest::new(name, Delete, r#"{"purge": true}"#.into());
    request.conditions.is_operator = true;
    assert_eq!(node.handle_request(request).await.status, 200);
}

fn select_tenant(name: &str) -> RestoreOptions {
    RestoreOptions { tenants: vec![name.parse().unwrap()], ..Default::default() }
}

/// Returns the backup, in which `replaced` and `restored` each have the chunks 0 and 1.
pub async fn write_fixture(store: &MemoryBucket) -> MemoryBucket {
    let (node, process) = start_node(store, 1, Layout::Shared).await;
    for tenant in ["replaced", "restored"] {
        send_request(&node, tenant, PutSchema, json!({})).await;
        for index in 0..2 {
            commit_chunk(&node, tenant, index, "in the backup").await;
        }
    }
    let (backup_store, runtime) = (create_backup(store).await, &Runtime::new_simulated(2));
    let [database, backup] =
        &[store, &backup_store].map(|store| Database::new(store.open_bucket(runtime), runtime));
    let progress = &ProgressBar::hidden();
    commit_chunk(&node, "replaced", 2, "after the backup").await;
    purge_tenant(&node, "restored".parse().unwrap()).await;
    sleep(Duration::from_secs(60)).await;

    // With latency, the restore is dropped after it has stored its entry and before it has copied a run.
    backup_store.set_profile(FaultProfile::STANDARD);
    let options = select_tenant("restored");
    tokio::select! {
        result = restore_database(backup, database, &options, progress) => panic!("{result:?}"),
        () = async {
            while store.inspect_object(PENDING_RESTORES_KEY).is_none() {
                sleep(Duration::from_millis(1)).await;
            }
        } => {}
    }
    let (connection, options) = (FailingConnection(&node), select_tenant("replaced"));
    replace_tenant(backup, "backup", database, &connection, &options).await.unwrap_err();
    process.kill();
    backup_store
}
