//! A node accepts the fields that a later release adds within write version 5, and refuses that
//! release's new messages clearly.

use bytes::Bytes;
use lantern_cluster::{Channel, Envelope, MEMBER_LIST_KEY, VersionRange};
use lantern_encoding::Encoding;
use lantern_node::Layout;
use serde_json::{Value, json};

use crate::harness::{TestCluster, create_options, get_address, sleep_seconds};

const ENVELOPE: Envelope = Envelope { version: 5, channel: Channel::Node };

async fn send_message(cluster: &TestCluster, header: Value) -> Bytes {
    let transport = cluster.network.get_transport("later-release");
    transport.send(&get_address(0), ENVELOPE.encode_message(&header, &[])).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn unknown_field_of_a_message_is_skipped() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    let header = json!({"FinishMove": {"shards": [{"id": 1}], "tenant": "lab"}});
    let reply = send_message(&cluster, header).await;
    assert_eq!(ENVELOPE.decode_message(&reply), Ok((true, Bytes::new())));
}

#[tokio::test(start_paused = true)]
async fn unknown_message_gets_an_unsupported_reply_that_names_it() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let reply = send_message(&cluster, json!({"LaterMessage": {"tenant": "lab"}})).await;
    assert_eq!(reply[..3], [0xff, VersionRange::CURRENT.min, VersionRange::CURRENT.max]);
    assert!(reply[3..].starts_with(b"unknown variant `LaterMessage`"), "{reply:?}");
}

#[tokio::test(start_paused = true)]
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
