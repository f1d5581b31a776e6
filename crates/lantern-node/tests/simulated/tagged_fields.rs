//! A node accepts the fields that a later release adds within a write version, and refuses that
//! release's new messages clearly.

use bytes::Bytes;
use lantern_api::TenantOperation::Describe;
use lantern_cluster::{Channel, Envelope, MEMBER_LIST_KEY, VersionRange};
use lantern_encoding::Encoding;
use lantern_log::format::{decode_manifest, encode_manifest};
use lantern_node::Layout;
use lantern_tenant::CheckpointState;
use serde_json::{Value, json};

use crate::harness::{TestCluster, create_options, get_address, sleep_seconds};

const MANIFEST_KEY: &str = "tenants/lab/manifest";
const ENVELOPE: Envelope = Envelope { version: 5, channel: Channel::Node };

async fn send_message(cluster: &TestCluster, header: Value) -> Bytes {
    let transport = cluster.network.get_transport("later-release");
    transport.send(&get_address(0), ENVELOPE.encode_message(&header, &[])).await.unwrap()
}

#[lantern_virtual_time::test]
async fn unknown_field_of_a_message_is_skipped() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    let header = json!({"FinishMove": {"shards": [{"id": 1}], "tenant": "lab"}});
    let reply = send_message(&cluster, header).await;
    assert_eq!(ENVELOPE.decode_message(&reply), Ok((true, Bytes::new())));
}

#[lantern_virtual_time::test]
async fn unknown_message_gets_an_unsupported_reply_that_names_it() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let reply = send_message(&cluster, json!({"LaterMessage": {"tenant": "lab"}})).await;
    assert_eq!(reply[..3], [0xff, VersionRange::CURRENT.min, VersionRange::CURRENT.max]);
    assert!(reply[3..].starts_with(b"unknown variant `LaterMessage`"), "{reply:?}");
}

#[lantern_virtual_time::test]
async fn rewrite_of_the_member_list_drops_unknown_fields_and_keeps_the_members() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let read_list = || -> Value {
        let object = cluster.store.inspect_object(MEMBER_LIST_KEY).unwrap();
        Encoding::Tagged.decode_value(object.strip_prefix(b"LNML\x03").unwrap()).unwrap()
    };
    sleep_seconds(2).await;
    let mut list = read_list();
    let first_member = list["members"][0].clone();
    list["later_field"] = json!([1, 2]);
    list["members"][0]["later_field"] = json!("value");
    let mut object = Encoding::Tagged.encode_value(b"LNML\x03", &list, &[]);
    object.extend(crc_fast::crc32_iscsi(&object).to_le_bytes());
    cluster.store.overwrite_object(MEMBER_LIST_KEY, Some(object.into()));

    cluster.start_nodes([1]).await;
    let list = read_list();
    assert_eq!(list["members"][0], first_member);
    assert_eq!(list["members"][1]["peer"]["address"], get_address(1));
    assert_eq!((list.get("later_field"), &list["evicted_nodes"]), (None, &json!([])));
}

/// Returns the format versions of the member list, and of the manifest, the state and the snapshot of "lab".
fn read_format_versions(cluster: &TestCluster) -> [u8; 4] {
    let [list, object] =
        [MEMBER_LIST_KEY, MANIFEST_KEY].map(|key| cluster.store.inspect_object(key).unwrap());
    let manifest = decode_manifest(&"lab".parse().unwrap(), &object).unwrap();
    let state = CheckpointState::decode(&manifest.checkpoint_state).unwrap();
    [list[4], object[4], manifest.checkpoint_state[0], state.snapshot[0]]
}

async fn commit_and_restart(cluster: &mut TestCluster, row_id: &str) {
    assert_eq!(cluster.commit_row(0, "lab", row_id).await.status, 200);
    cluster.drain_and_stop_node(0).await;
    cluster.start_nodes([0]).await;
}

#[lantern_virtual_time::test]
async fn snapshot_has_version_6_only_after_the_write_version_has_risen() {
    let mut options = create_options(Layout::Shared);
    options.cluster.versions.max = 5;
    let mut cluster = TestCluster::start(1, options).await;
    cluster.options.cluster.versions = VersionRange::CURRENT;
    cluster.create_tenant(0, "lab").await;
    commit_and_restart(&mut cluster, "a").await;
    commit_and_restart(&mut cluster, "b").await;
    assert_eq!(read_format_versions(&cluster), [3, 5, 4, 5]);

    sleep_seconds(610).await;
    commit_and_restart(&mut cluster, "c").await;
    assert_eq!(read_format_versions(&cluster), [3, 5, 5, 6]);
    assert_eq!(cluster.call_operation(0, "lab", Describe).await.body["row_count"], 3);
}

#[lantern_virtual_time::test]
async fn tenant_opens_with_an_unknown_field_in_its_checkpoint_state() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.commit_row(0, "lab", "a").await;
    cluster.drain_and_stop_node(0).await;
    let object = cluster.store.inspect_object(MANIFEST_KEY).unwrap();
    let mut manifest = decode_manifest(&"lab".parse().unwrap(), &object).unwrap();
    // The byte after the format version holds the field count of the state's map.
    let mut state = Encoding::Tagged.encode_value(&manifest.checkpoint_state, &"later_field", &[]);
    state[1] += 1;
    manifest.checkpoint_state =
        Encoding::Tagged.encode_value(&state, &json!({"a": [1]}), &[]).into();
    cluster.store.overwrite_object(MANIFEST_KEY, Some(encode_manifest(&manifest)));

    cluster.start_nodes([0]).await;
    assert_eq!(cluster.call_operation(0, "lab", Describe).await.body["row_count"], 1);
}
