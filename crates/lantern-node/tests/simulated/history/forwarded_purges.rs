//! A purge or copy that a node of protocol version 2 forwards does not say whether an operator sent it.

use std::time::Duration;

use lantern_api::{
    RequestConditions, TenantGeneration,
    TenantOperation::{self, *},
};
use lantern_cluster::{Channel, Envelope, VersionRange};
use serde_json::{Value, json};

use super::{TestTenant, reused_names::OLD_ID};

impl TestTenant {
    async fn forward_purge_in_version_2(&self, operation: TenantOperation) -> Value {
        let generation = self.call_operation(GetGeneration, json!({})).await;
        let conditions: RequestConditions =
            serde_json::from_value::<TenantGeneration>(generation).unwrap().into();
        self.forward_in_version_2(operation, conditions, json!({"purge": true})).await
    }

    /// Sends the `Serve` message of version 2 to node 0, and returns the body of the reply.
    async fn forward_in_version_2(
        &self,
        operation: TenantOperation,
        conditions: RequestConditions,
        body: Value,
    ) -> Value {
        let (variant_index, trace_id, routing) = (0u8, 0u128, ([0u8; 3], Duration::ZERO));
        let header = (variant_index, self.name, operation, conditions, trace_id, routing);
        let envelope = Envelope { version: 2, channel: Channel::Node };
        let message = envelope.encode_message(&header, body.to_string().as_bytes());
        let reply = self.cluster.get_node(0).node.handle_peer_message(message).await;
        type ReplyHeader = (u8, u16, Option<String>, Option<()>);
        serde_json::from_slice(&envelope.decode_message::<ReplyHeader>(&reply).unwrap().1).unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn purge_from_a_node_of_version_2_is_refused_only_for_a_reused_name() {
    for operation in [Purge, Delete] {
        let mut tenant = TestTenant::start_at_version(2).await;
        tenant.reuse_name().await;
        let error = tenant.forward_purge_in_version_2(operation.clone()).await["error"].take();
        assert_eq!([&error["code"], &error["outcome"]], ["unavailable", "refused"]);

        let other = tenant.with_name("other");
        other.call_operation(PutSchema, json!({})).await;
        assert!(other.forward_purge_in_version_2(operation.clone()).await["error"].is_null());

        // A node of this release forwards the scope of every purge.
        tenant.cluster.options.cluster.versions = VersionRange::CURRENT;
        tenant.crash_node().await;
        tenant.call_operation(Describe, json!({})).await;
        tenant.cluster.start_nodes([1]).await;
        let (purge, copy) = (json!({"purge": true}), json!({"position": 1}));
        let error = tenant.send_as(false, operation.clone(), purge.clone()).await["error"].take();
        assert!(error["message"].as_str().unwrap().contains("write version 3"), "{error}");
        assert_eq!(tenant.list_copied_ids(true, copy.clone()).await, json!([OLD_ID]));
        assert!(tenant.send_as(true, operation, purge).await["error"].is_null());
        assert_ne!(tenant.list_copied_ids(true, copy).await, json!([OLD_ID]));
    }
}

#[tokio::test(start_paused = true)]
async fn past_copy_from_a_node_of_version_2_is_refused_only_for_a_reused_or_deleted_source() {
    let mut reused = TestTenant::start_at_version(2).await;
    reused.reuse_name().await;
    let [deleted, other] = ["deleted", "other"].map(|name| reused.with_name(name));
    for source in [&deleted, &other] {
        source.call_operation(PutSchema, json!({})).await;
        source.upsert_row(OLD_ID, "old").await;
    }
    deleted.call_operation(Delete, json!({})).await;
    for (source, target, position, expected_code) in [
        (&reused, "a", Some(1), Some("unavailable")),
        (&deleted, "b", Some(1), Some("unavailable")),
        (&reused, "c", None, None),
        (&other, "d", Some(1), None),
    ] {
        let operation = CopyFrom { source: source.name.parse().unwrap() };
        let copy = json!({"request_id": "copy", "target": target, "position": position});
        let reply = source
            .with_name(target)
            .forward_in_version_2(operation, Default::default(), copy)
            .await;
        assert_eq!(reply["error"]["code"].as_str(), expected_code, "target {target}: {reply}");
    }

    // A node of this release forwards `is_operator` with every copy.
    reused.cluster.options.cluster.versions = VersionRange::CURRENT;
    reused.crash_node().await;
    reused.cluster.start_nodes([1]).await;
    for target in ["e", "f", "g", "h", "i", "j", "k", "l"].map(|name| reused.with_name(name)) {
        for (is_operator, expected_code) in [(false, Some("snapshot_expired")), (true, None)] {
            let operation = CopyFrom { source: reused.name.parse().unwrap() };
            let copy = json!({"request_id": "copy", "target": target.name, "position": 1});
            let reply = target.send_as(is_operator, operation, copy).await;
            assert_eq!(reply["error"]["code"].as_str(), expected_code, "{reply}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn past_copy_from_a_node_of_version_2_reads_the_present_tenant_of_a_reused_name() {
    let source = TestTenant::start_at_version(2).await;
    source.reuse_name().await;
    let position = source.upsert_row("present", "x").await;
    let operation = CopyFrom { source: source.name.parse().unwrap() };
    let copy = json!({"request_id": "copy", "target": "copy", "position": position});
    let reply =
        source.with_name("copy").forward_in_version_2(operation, Default::default(), copy).await;
    let code = reply["error"]["code"].as_str();
    assert_ne!(code, Some("unavailable"), "a copy of the present tenant is refused");
    assert_eq!(code, None);
}
