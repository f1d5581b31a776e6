//! Fixtures that come with the replies of the node that wrote them.

use std::{fs, time::Duration};

use indicatif::ProgressBar;
use lantern_api::TenantOperation::{self, *};
use lantern_backup::{Database, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_node::{Node, NodeRequest};
use lantern_runtime::Runtime;
use serde_json::{Value, json};

use crate::{find_chunks, get_fixture_path, load_fixture, open_fixture, send_request, start_node};

/// Where their replies are equal, they share the file of the first.
const FORMATS: [&str; 4] = ["format-2", "format-3", "format-4", "format-5"];

/// Release 0.4.1 has only the fixtures whose objects differ from those of format 5.
const WRITERS: [&str; 5] = ["format-2", "format-3", "format-4", "format-5", "0.4.1"];

/// Removes the keys that later releases have added to a reply. The fields of a row stay whole.
fn remove_new_keys(actual: &mut Value, expected: &Value) {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => {
            actual.retain(|key, _| expected.contains_key(key));
            for (key, value) in actual.iter_mut().filter(|(key, _)| *key != "fields") {
                remove_new_keys(value, &expected[key]);
            }
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.iter_mut().zip(expected).for_each(|pair| remove_new_keys(pair.0, pair.1));
        }
        _ => {}
    }
}

/// Releases up to 0.4.0 skipped the positions that have the same timestamp as the history's start. So
/// `reply` must name the first readable position, and that must not be later than the `recorded` one.
async fn check_earliest_position(node: &Node, tenant: &str, reply: &Value, recorded: &Value) {
    let [position, recorded] =
        [reply, recorded].map(|range| range["earliest_position"].as_u64().unwrap());
    assert!(position <= recorded, "{reply}");
    for past_position in position.saturating_sub(1)..=recorded {
        let read = json!({"at_position": past_position, "queries": [{"type": "scan"}]});
        let error = send_request(node, tenant, Query, read).await["error"].take();
        assert_eq!(
            error["code"].as_str(),
            (past_position < position).then_some("snapshot_expired"),
            "{past_position}"
        );
    }
}

/// Expects the replies in `file_name`, before and after a compaction of their tenants.
async fn check_replies(node: &Node, file_name: &str) {
    let text = fs::read_to_string(get_fixture_path(file_name)).unwrap();
    let exchanges: Vec<(String, TenantOperation, Value, Value)> =
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    for preparation in [Describe, Compact] {
        for (tenant, operation, request, expected) in &exchanges {
            let reply = send_request(node, tenant, preparation.clone(), json!({})).await;
            assert!(reply["error"].is_null(), "{reply}");
            let mut reply = send_request(node, tenant, operation.clone(), request.clone()).await;
            assert!(reply["error"].is_null(), "{tenant} {request}: {reply}");
            remove_new_keys(&mut reply, expected);
            if *operation == GetHistory {
                check_earliest_position(node, tenant, &reply, expected).await;
                reply["earliest_position"] = expected["earliest_position"].clone();
            }
            assert_eq!(&reply, expected, "{tenant} {operation:?} {request} after {preparation:?}");
        }
    }
}

#[lantern_virtual_time::test]
async fn inline_overlays_of_releases_are_readable() {
    for format in FORMATS {
        check_replies(
            &open_fixture(&format!("{format}-overlays")).await,
            "format-2-overlays.jsonl",
        )
        .await;
    }
}

#[lantern_virtual_time::test]
async fn lazily_loaded_overlays_of_releases_are_readable() {
    for format in FORMATS {
        check_replies(
            &open_fixture(&format!("{format}-lazy-overlays")).await,
            "format-2-overlays.jsonl",
        )
        .await;
    }
}

#[lantern_virtual_time::test]
async fn packs_of_releases_are_readable() {
    for format in FORMATS {
        // A successor replaces an unreadable pack by its segments, so one segment of each is damaged.
        let store = load_fixture(&format!("{format}-packs"));
        let segment_keys = store.inspect_keys("streams/");
        for slot in [10, 30] {
            let mut bytes = store.inspect_object(&segment_keys[slot]).unwrap().to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            store.overwrite_object(&segment_keys[slot], Some(bytes.into()));
        }
        check_replies(&start_node(&store, Duration::ZERO).await, "format-2-packs.jsonl").await;
    }
}

#[lantern_virtual_time::test]
async fn history_of_releases_is_readable_and_restorable() {
    for format in WRITERS {
        let node = &open_fixture(&format!("{format}-history")).await;
        check_replies(node, &format!("{format}-history.jsonl")).await;
        let past_read = json!({"at_position": 4, "queries": [{"type": "scan"}]});
        let reply = send_request(node, "recreated", Query, past_read).await;
        assert_eq!(reply["error"]["code"], "snapshot_expired");
        let copy = CopyFrom { source: "recreated".parse().unwrap() };
        for (tenant, operation, request, expected) in [
            (
                "restored",
                Restore,
                json!({"request_id": "restore-3", "position": 4}),
                &[0, 2, 21][..],
            ),
            ("restored", Restore, json!({"request_id": "new", "position": 5}), &[0, 1, 2, 3]),
            ("deleted", Restore, json!({"request_id": "new"}), &[0, 1, 2]),
            ("old", copy, json!({"request_id": "new", "target": "old", "position": 4}), &[0, 1, 2]),
        ] {
            let reply = send_request(node, tenant, operation, request).await;
            assert!(reply["error"].is_null(), "{reply}");
            assert_eq!(find_chunks(node, tenant, None, json!({"type": "scan"})).await, expected);
        }
    }
}

#[lantern_virtual_time::test]
async fn reminders_of_releases_erase_a_deleted_tenant() {
    for format in WRITERS {
        let store = load_fixture(&format!("{format}-history"));
        assert_eq!(store.inspect_keys("runs/deleted/").len(), 1);
        let _node = start_node(&store, Duration::from_hours(24)).await;
        tokio::time::sleep(Duration::from_mins(15)).await;
        assert_eq!(store.inspect_keys("runs/deleted/"), Vec::<String>::new());
    }
}

#[lantern_virtual_time::test]
async fn backup_of_releases_is_restorable() {
    for format in WRITERS {
        let (store, runtime) = (MemoryBucket::default(), &Runtime::new_simulated(1));
        let [backup, target] = &[&load_fixture(&format!("{format}-backup")), &store]
            .map(|store| Database::new(store.open_bucket(runtime), runtime));
        restore_database(backup, target, &Default::default(), &ProgressBar::hidden())
            .await
            .unwrap();
        let node = start_node(&store, Duration::ZERO).await;
        check_replies(&node, &format!("{format}-backup.jsonl")).await;
        let reply = send_request(&node, "deleted", Describe, json!({})).await;
        assert_eq!(reply["error"]["code"], "tenant_not_found");
    }
}

#[lantern_virtual_time::test]
async fn backup_of_format_2_is_continued_only_by_its_own_database() {
    for (fixture, is_own) in [("format-2-history", true), ("format-2", false), ("0.1", false)] {
        let (store, runtime) = (load_fixture(fixture), &Runtime::new_simulated(1));
        let _node = start_node(&store, Duration::ZERO).await;
        let [source, old_backup, new_backup] =
            &[store, load_fixture("format-2-backup"), MemoryBucket::default()]
                .map(|store| Database::new(store.open_bucket(runtime), runtime));
        for (target, is_accepted) in [(old_backup, is_own), (new_backup, true)] {
            let result =
                back_up_database(source, target, &Default::default(), &ProgressBar::hidden()).await;
            assert_eq!(result.is_ok(), is_accepted, "{fixture}: {result:?}");
        }
    }
}

#[lantern_virtual_time::test]
async fn pending_and_activated_fields_of_releases_are_readable() {
    for format in &WRITERS[1..] {
        let node = &open_fixture(&format!("{format}-indexing")).await;
        check_replies(node, &format!("{format}-indexing.jsonl")).await;
        let operations = json!([{"op": "delete", "id": "chunk:2"}]);
        send_request(
            node,
            "indexed",
            Commit,
            json!({"request_id": "new", "operations": operations}),
        )
        .await;
        tokio::time::sleep(Duration::from_secs(60)).await;
        let search = json!({"type": "search", "text": {"field": "title", "query": "Haus"}});
        assert_eq!(find_chunks(node, "indexed", None, search).await, [0, 1, 3, 4, 5]);
    }
}

#[lantern_virtual_time::test]
async fn preconditions_pin_calls_and_field_sizes_of_releases_are_readable() {
    for format in &FORMATS[2..] {
        let node = &open_fixture(&format!("{format}-conditions")).await;
        // The manifest records this call, so its repetition must leave the later pin of that id.
        let deletion = DeletePin { id: "nightly".into() };
        let mut deletion = NodeRequest::new("conditional".parse().unwrap(), deletion, "{}".into());
        deletion.conditions.idempotency_key = Some("key".into());
        assert_eq!(node.handle_request(deletion).await.status, 200);
        check_replies(node, &format!("{format}-conditions.jsonl")).await;
    }
}

#[lantern_virtual_time::test]
async fn f16_vectors_row_files_inherited_quantizers_and_mark_deltas_are_readable() {
    for format in &WRITERS[3..] {
        let store = load_fixture(&format!("{format}-merges"));
        let manifest = store.inspect_object("tenants/merged/manifest").unwrap();
        // In MessagePack, 0xc3 is `true`, 0x93 starts a list of three values, and 0x83 a map with three.
        for field in
            [&b"f16"[..], b"row_files\x93", b"has_inherited_quantizer\xc3", b"marks_base\x83"]
        {
            let is_stored = manifest.windows(field.len()).any(|window| window == field);
            assert!(is_stored, "the manifest lacks {}", field.escape_ascii());
        }
        let node = &start_node(&store, Duration::ZERO).await;
        check_replies(node, &format!("{format}-merges.jsonl")).await;
        let schema = send_request(node, "merged", Describe, json!({})).await["schema"].take();
        assert_eq!(["half", "later"].map(|field| &schema["vectors"][field]["type"]), ["f16"; 2]);
    }
}

#[lantern_virtual_time::test]
async fn segments_with_repeated_sections_are_readable() {
    let store = load_fixture("format-5-repeats");
    let has_repeats = |key: &String| store.inspect_object(key).unwrap().starts_with(b"LNSG\x02");
    assert!(store.inspect_keys("streams/").iter().any(has_repeats));
    check_replies(&start_node(&store, Duration::ZERO).await, "format-5-repeats.jsonl").await;
}
