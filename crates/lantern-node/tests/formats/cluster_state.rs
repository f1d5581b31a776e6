//! Fixtures with the state of a cluster and of its operator's commands.

use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use lantern_api::{Epoch, TenantName, TenantOperation::*};
use lantern_backup::{
    ClusterConnection, Database, RestoreOptions, replace_tenant, restore_database,
};
use lantern_cluster::{PLAN_KEY, Plan};
use lantern_node::{Node, NodeRequest};
use lantern_runtime::Runtime;
use serde_json::json;

use crate::{find_chunks, load_fixture, send_request, start_node};

struct NodeConnection<'a>(&'a Node);

impl ClusterConnection for NodeConnection<'_> {
    async fn find_incarnation(&self, name: &TenantName) -> Result<Option<Epoch>> {
        let reply = send_request(self.0, name.as_str(), GetGeneration, json!({})).await;
        Ok(reply["incarnation"].as_u64().map(Epoch))
    }

    async fn purge_tenant(&self, name: &TenantName, incarnation: Epoch) -> Result<()> {
        let mut request = NodeRequest::new(name.clone(), Delete, r#"{"purge": true}"#.into());
        (request.conditions.is_operator, request.conditions.incarnation) =
            (true, Some(incarnation));
        let reply = self.0.handle_request(request).await;
        ensure!(reply.status == 200, "{reply:?}");
        Ok(())
    }
}

#[lantern_virtual_time::test]
async fn member_list_with_zones_and_plan_with_shards_are_readable() {
    let store = load_fixture("format-5-zones");
    let members = store.inspect_object("cluster/members").unwrap();
    assert_eq!(members.windows(5).filter(|window| window == b"zone-").count(), 3);
    let plan = Plan::decode(&store.inspect_object(PLAN_KEY).unwrap()).unwrap();
    let shards = plan.get_shards(&"sharded".parse().unwrap());
    assert!(!shards.is_empty());
    for key in shards.iter().flat_map(|shard| &shard.run_keys) {
        assert!(store.inspect_object(key).is_some(), "{key}");
    }
    let node = start_node(&store, Duration::ZERO).await;
    let search = json!({"type": "search", "text": {"field": "body", "query": "group1"}});
    assert_eq!(find_chunks(&node, "sharded", None, search).await, [1, 7, 13]);
}

#[lantern_virtual_time::test]
async fn interrupted_restore_and_replacement_of_releases_are_finished() {
    for fixture in ["format-5-pending", "0.4.1-pending"] {
        finish_interrupted_commands(fixture).await;
    }
}

async fn finish_interrupted_commands(fixture: &str) {
    let (store, runtime) = (load_fixture(fixture), &Runtime::new_simulated(1));
    let node = &start_node(&store, Duration::ZERO).await;
    for name in ["restored", "replaced"] {
        let reply = send_request(node, name, Describe, json!({})).await;
        assert_eq!(reply["error"]["code"], "tenant_not_found");
    }
    let [backup, database] = &[&load_fixture(&format!("{fixture}-backup")), &store]
        .map(|store| Database::new(store.open_bucket(runtime), runtime));
    let [restored, replaced] = &["restored", "replaced"]
        .map(|name| RestoreOptions { tenants: vec![name.parse().unwrap()], ..Default::default() });
    restore_database(backup, database, restored, &ProgressBar::hidden()).await.unwrap();
    let outcome =
        replace_tenant(backup, "backup", database, &NodeConnection(node), replaced).await.unwrap();
    assert!(outcome.resumed_start_time_ms.is_some(), "{outcome:?}");
    for name in ["restored", "replaced"] {
        assert_eq!(find_chunks(node, name, None, json!({"type": "scan"})).await, [0, 1]);
    }
    let tenants = node.list_tenants("", None, 10).await.unwrap().tenants;
    assert_eq!(tenants.len(), 2, "the staging tenant remains: {tenants:?}");
}
