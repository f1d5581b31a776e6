//! A copy of a segment that lands after its writer's sweep is erased while the stream runs.

use std::time::Duration;

use lantern_api::TenantOperation::{Checkpoint, Describe};

use crate::harness::*;

#[lantern_virtual_time::test]
async fn daily_sweep_erases_only_the_trimmed_segments_of_a_running_stream() {
    for layout in LAYOUTS {
        let cluster = TestCluster::start(1, create_options(layout)).await;
        cluster.create_tenant(0, "lab").await;
        // These commits keep the tenant open, and with it a dedicated stream.
        let commit_rows = async |prefix: &str| {
            for index in 0..20 {
                sleep_seconds(20).await;
                let reply = cluster.commit_row(0, "lab", &format!("{prefix}{index}")).await;
                assert_eq!(reply.status, 200, "{reply:?}");
            }
        };
        assert_eq!(cluster.commit_row(0, "lab", "first").await.status, 200);
        let key = cluster.store.inspect_keys("streams/").remove(0);
        let segment = cluster.store.inspect_object(&key);
        cluster.call_operation(0, "lab", Checkpoint).await;
        commit_rows("before").await;
        assert_eq!(cluster.store.inspect_object(&key), None);

        cluster.store.overwrite_object(&key, segment);
        let next_day = cluster.runtime.get_unix_time() + Duration::from_secs(86_400);
        cluster.get_node(0).process.set_unix_time(next_day);
        commit_rows("after").await;
        assert_eq!(cluster.store.inspect_object(&key), None, "{layout:?}");
        assert_eq!(cluster.call_operation(0, "lab", Describe).await.body["epoch"], 1);

        cluster.kill_node(0);
        cluster.start_nodes([0]).await;
        assert_eq!(cluster.call_operation(0, "lab", Describe).await.body["row_count"], 41);
    }
}
