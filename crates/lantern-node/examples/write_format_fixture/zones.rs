//! The fixture `zones`: a member list with zones, and a stored plan with the shards of one tenant.

use std::time::Duration;

use lantern_api::TenantOperation::*;
use lantern_bucket::MemoryBucket;
use lantern_cluster::{PLAN_KEY, Plan};
use lantern_node::{MemoryNetwork, Node, NodeOptions};
use lantern_runtime::SimulatedProcess;
use serde_json::json;
use tokio::{sync::watch, time::sleep};

use crate::send_request;

const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];
const RUN_COUNT: u32 = 3;
const ROWS_PER_RUN: u32 = 6;

async fn start_node(
    store: &MemoryBucket,
    network: &MemoryNetwork,
    index: usize,
) -> (Node, SimulatedProcess) {
    let (process, address) = (SimulatedProcess::new(index as u64), format!("node-{index}"));
    let mut options = NodeOptions {
        advertise_url: address.clone(),
        idle_timeout: Duration::from_hours(1),
        ..NodeOptions::default()
    };
    options.cluster.zone = Some(ZONES[index].into());
    (options.tenant.max_inline_merge_bytes, options.tenant.compaction.max_run_bytes) = (0, 1000);
    let runtime = process.get_runtime();
    let (sender, receiver) = watch::channel(None::<Node>);
    network.add_listener(&address, runtime.clone(), move |message| {
        let mut receiver = receiver.clone();
        async move {
            let node = receiver.wait_for(Option::is_some).await.unwrap().clone().unwrap();
            node.handle_peer_message(message).await
        }
    });
    let (bucket, transport) = (store.open_bucket(&runtime), network.get_transport(&address));
    let node = Node::start(options, runtime, bucket, transport).await.unwrap();
    sender.send_replace(Some(node.clone()));
    (node, process)
}

pub async fn write_fixture(store: &MemoryBucket) {
    let (network, mut nodes) = (MemoryNetwork::new(1), Vec::new());
    for index in 0..ZONES.len() {
        nodes.push(start_node(store, &network, index).await);
    }
    let send = async |operation, body| send_request(&nodes[0].0, "sharded", operation, body).await;
    send(PutSchema, json!({"text": {"body": {"language": "none"}}})).await;
    for run in 0..RUN_COUNT {
        let upserts = (run * ROWS_PER_RUN..(run + 1) * ROWS_PER_RUN).map(|index| {
            let words = (0..8).map(|word| format!(" word{index}x{word}"));
            let body = format!("group{}{}", index % ROWS_PER_RUN, String::from_iter(words));
            json!({"op": "upsert", "id": format!("chunk:{index:02}"), "fields": {"body": body}})
        });
        let operations = Vec::from_iter(upserts);
        send(Commit, json!({"request_id": format!("run-{run}"), "operations": operations})).await;
        send(Checkpoint, json!({})).await;
    }
    let search = json!({"type": "search", "text": {"field": "body", "query": "group1"}});
    for _ in 0..600 {
        send(Query, json!({"queries": [search]})).await;
        sleep(Duration::from_millis(100)).await;
    }
    let plan = Plan::decode(&store.inspect_object(PLAN_KEY).unwrap()).unwrap();
    assert!(!plan.get_shards(&"sharded".parse().unwrap()).is_empty(), "{plan:?}");
    nodes.iter().for_each(|(_, process)| process.kill());
}
