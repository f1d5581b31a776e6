//! Queries of a tenant with cache homes do not read its new runs from the bucket.

use futures::future::join_all;

use super::*;

impl LargeTenant {
    /// Commits the rows `ids` and checkpoints them.
    async fn write_run(&self, ids: std::ops::Range<usize>) {
        let create_upsert = |id: usize| json!({"op": "upsert", "id": id.to_string(), "fields": {"padding": create_padding(id)}});
        let commit = json!({"request_id": format!("run{}", ids.start), "operations": Vec::from_iter(ids.map(create_upsert))});
        let reply = self.cluster.send_request(OWNER, TENANT, Commit, &commit).await.unwrap();
        assert_eq!(reply.status, 200);
        assert_eq!(self.cluster.call_operation(OWNER, TENANT, Checkpoint).await.status, 200);
    }

    fn count_warmed_bytes(&self) -> u64 {
        self.cluster.sum_metric(|metrics| metrics.bucket_usage[Class::Warming as usize].byte_count)
    }
}

#[lantern_virtual_time::test]
async fn reader_gets_the_rows_of_a_new_checkpoint_from_the_owner_until_their_home_has_them() {
    let tenant = LargeTenant::start(48, 40_000_000).await;
    let cluster = &tenant.cluster;
    // Concurrent queries that take some time are spread over the readers.
    cluster.get_node(OWNER).process.set_poll_time(Duration::from_millis(1));
    let read_row = async |id: usize| {
        let request =
            json!({"queries": [{"type": "get", "ids": [id.to_string()]}], "min_position": 0});
        let reply = cluster.send_request(OWNER, TENANT, Query, &request).await.unwrap();
        assert!(reply.body["results"][0]["rows"][0]["fields"]["padding"] == create_padding(id));
    };
    join_all((0..4).map(read_row)).await;
    sleep_seconds(3).await;
    let count_misses = || cluster.sum_metric(|metrics| metrics.cache.miss_count);
    let miss_count = count_misses();
    for start in (1..=5).map(|index| tenant.row_count + index * ROWS_PER_RUN) {
        tenant.write_run(start..start + ROWS_PER_RUN).await;
        for first_id in (start..start + ROWS_PER_RUN).step_by(4) {
            join_all((first_id..first_id + 4).map(read_row)).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    assert!(cluster.sum_metric(|metrics| metrics.reader_queries_total) > 100);
    assert_eq!(count_misses(), miss_count);
}

#[lantern_virtual_time::test]
async fn reader_gets_the_index_blocks_that_it_has_lost_from_the_owner() {
    let tenant = LargeTenant::start(48, 40_000_000).await;
    let cluster = &tenant.cluster;
    cluster.get_node(OWNER).process.set_poll_time(Duration::from_millis(1));
    let send_queries = async |query: serde_json::Value| {
        let request = json!({"queries": [query], "min_position": 0});
        for reply in
            join_all((0..4).map(|_| cluster.send_request(OWNER, TENANT, Query, &request))).await
        {
            assert_eq!(reply.unwrap().status, 200);
        }
    };
    send_queries(json!({"type": "count"})).await;
    sleep_seconds(3).await;
    let reader =
        (1..HOST_COUNT).find(|index| cluster.get_metrics(*index).replica_count > 0).unwrap();
    for path in tenant.list_cache_files(reader) {
        std::fs::File::create(path).unwrap();
    }
    let before = cluster.get_metrics(reader);
    send_queries(json!({"type": "count", "filter": {"padding": "absent"}})).await;
    let after = cluster.get_metrics(reader);
    assert!(after.reader_queries_total > before.reader_queries_total);
    assert!(after.cache.disk_error_count > 0);
    assert_eq!(after.cache.miss_count, before.cache.miss_count);
}

#[lantern_virtual_time::test]
async fn homes_download_the_output_of_a_merge_while_it_runs() {
    let directory = tempfile::tempdir().unwrap();
    let options = NodeOptions {
        cache_directory: Some(directory.path().into()),
        cache_limit: 100_000_000,
        ..create_options(Layout::Shared)
    };
    let cluster = TestCluster::start(1, options).await;
    cluster.create_tenant(OWNER, TENANT).await;
    let tenant = LargeTenant { cluster, directory, row_count: 8000, read_row_count: Cell::new(0) };
    for start in (0..tenant.row_count).step_by(500) {
        tenant.write_run(start..start + 500).await;
    }
    let cluster = &tenant.cluster;
    cluster.start_nodes(1..HOST_COUNT).await;
    tenant.run_queries(2).await;
    sleep_seconds(20).await;

    // Every run has a dead row, so the compaction copies all 80 MB.
    let ids = (1..tenant.row_count).step_by(ROWS_PER_RUN);
    let operations: Vec<_> = ids.map(|id| json!({"op": "delete", "id": id.to_string()})).collect();
    let commit = json!({"request_id": "delete", "operations": operations});
    assert_eq!(cluster.send_request(OWNER, TENANT, Commit, &commit).await.unwrap().status, 200);
    cluster.get_node(OWNER).process.set_poll_time(Duration::from_millis(5));
    let (warmed_bytes, start_time) = (tenant.count_warmed_bytes(), cluster.runtime.now());
    assert_eq!(cluster.call_operation(OWNER, TENANT, Compact).await.status, 200);
    let (byte_count, duration) =
        (tenant.count_warmed_bytes() - warmed_bytes, cluster.runtime.now() - start_time);
    assert!(byte_count > 30_000_000, "{byte_count} bytes in {duration:?}");
}
