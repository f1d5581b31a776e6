//! A backup has every earlier commit, whenever the checkpoints that precede those commits are published.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, back_up_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::{TestTenant, read_faults::ReadFault, read_objects};

type Objects = Vec<(String, Option<Bytes>)>;

const CHECKPOINT_PREFIXES: [&str; 3] = ["runs/", "tenants/", "versions/"];

/// Returns the manifest in `store` with the runs that it references, and none that it has replaced.
fn read_checkpoint(store: &MemoryBucket) -> Objects {
    let manifest = store.inspect_object("tenants/tenant/manifest").unwrap();
    let manifest = String::from_utf8_lossy(&manifest);
    let mut objects = CHECKPOINT_PREFIXES.map(|prefix| read_objects(store, prefix)).concat();
    objects.retain(|(key, _)| !key.starts_with("runs/") || manifest.contains(key));
    objects
}

/// Replaces the manifest and the runs in `store` by `checkpoint`.
fn publish_checkpoint(store: &MemoryBucket, checkpoint: &Objects) {
    for key in CHECKPOINT_PREFIXES.iter().flat_map(|prefix| store.inspect_keys(prefix)) {
        store.overwrite_object(&key, None);
    }
    checkpoint.iter().for_each(|(key, bytes)| store.overwrite_object(key, bytes.clone()));
}

#[lantern_virtual_time::test]
async fn backup_has_the_commits_that_follow_checkpoints_which_are_published_during_it() {
    let mut tenant = TestTenant::start(0).await;
    let store = tenant.cluster.store.clone();
    let (mut checkpoints, mut log_objects) = (Vec::<Objects>::new(), Objects::new());
    let ids = ["a", "b", "c", "d", "e", "f"];
    for (index, id) in ids.iter().enumerate() {
        tenant.upsert_row(id, "x").await;
        log_objects.extend(read_objects(&store, "streams/"));
        if index < ids.len() - 1 {
            tenant.call_operation(Compact, json!({})).await;
            checkpoints.push(read_checkpoint(&store));
        }
    }
    tenant.cluster.kill_node(0);
    tenant.write_objects(log_objects);
    let checkpoints = Arc::new(checkpoints);

    // The checkpoints are published again, one after every `interval` requests of the backup.
    for (first_request, interval) in (0..20).flat_map(|first| (1..8).map(move |step| (first, step)))
    {
        publish_checkpoint(&store, &checkpoints[0]);
        let (request_count, source_store) = (AtomicUsize::new(0), store.clone());
        let checkpoints = checkpoints.clone();
        let fault = ReadFault::Observe(Arc::new(move || {
            let index =
                request_count.fetch_add(1, Relaxed).saturating_sub(first_request) / interval;
            publish_checkpoint(&source_store, &checkpoints[index.min(checkpoints.len() - 1)]);
        }));
        let backup = MemoryBucket::default();
        let (source, [_, target]) =
            (tenant.open_with_fault(&store, fault), tenant.open_databases(&backup));
        let options =
            BackupOptions { tenants: vec!["tenant".parse().unwrap()], ..Default::default() };
        back_up_database(&source, &target, &options, &ProgressBar::hidden()).await.unwrap();
        tenant.lose_bucket(&backup).await;
        let case = format!("first_request {first_request}, interval {interval}");
        assert_eq!(tenant.list_ids(json!({})).await, json!(ids), "{case}");
    }
}
