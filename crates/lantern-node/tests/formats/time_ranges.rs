//! Reads the records that a node wrote while its wall clock was 60 s ahead of the store's.

use std::time::Duration;

use lantern_api::{TenantOperation::*, format_time_ms};
use serde_json::json;

use crate::{load_fixture, send_request, start_node};

/// The store's Unix time when the fixture's writer started.
const START_TIME_MS: u64 = 1_798_761_600_000;

#[lantern_virtual_time::test]
async fn time_ranges_of_format_4_are_readable_in_the_log_and_in_the_history() {
    let node = &start_node(&load_fixture("format-4-time-ranges"), Duration::from_mins(5)).await;
    let send = async |operation, body| send_request(node, "ranges", operation, body).await;
    let count_rows_at = async |seconds: u64| {
        let time = format_time_ms(START_TIME_MS + 1000 * seconds);
        send(Query, json!({"at_time": time, "queries": [{"type": "count"}]})).await
    };
    for preparation in [Describe, Compact] {
        assert!(send(preparation, json!({})).await["error"].is_null());
        for (seconds, position, row_count) in [(100, 2, 1), (200, 3, 2), (300, 4, 1), (400, 5, 2)] {
            let error = count_rows_at(seconds + 30).await["error"].take();
            assert_eq!(error["code"], "invalid_request", "{error}");
            assert_eq!(error["min_position"], position - 1, "{error}");
            let reply = count_rows_at(seconds + 80).await;
            assert_eq!(reply["position"], position, "{reply}");
            assert_eq!(reply["results"][0]["count"], row_count, "{reply}");
        }
        let changes = send(GetChanges, json!({"after": 1})).await["changes"].take();
        let request_ids = [0, 1, 3].map(|index| &changes[index]["request_id"]);
        assert_eq!(request_ids, ["write-0", "write-1", "write-2"], "{changes}");
    }
}
