//! A takeover, a verification and a backup name the same damaged tenants, collection makes nothing
//! worse, and putting the original objects back repairs every tenant.

use lantern_backup::{BackupOptions, Database, RestoreOptions, back_up_database, restore_database};
use lantern_log::parse_slot_key;

use super::*;

/// A node has finished both passes over an orphaned stream, and their sweeps, after this time.
const COLLECTION_TIME: Duration = Duration::from_secs(150);

/// The tools look for packs where a node with the default options stores them.
async fn start_node(store: &MemoryBucket, seed: u64, layout: Layout) -> TestNode {
    let mut options = NodeOptions { layout, ..NodeOptions::default() };
    options.log.min_blob_bytes = 2000;
    TestNode::start_with_options(store, seed, options).await
}

struct IntactDatabase {
    store: MemoryBucket,
    layout: Layout,
    answers: Vec<Value>,
}

impl IntactDatabase {
    /// Runs and kills one node for each element of `commit_counts`. The first stream has a trim.
    async fn write_streams(layout: Layout, commit_counts: &[usize]) -> Self {
        Self::write_streams_to(MemoryBucket::default(), layout, commit_counts).await
    }

    async fn write_streams_to(
        store: MemoryBucket,
        layout: Layout,
        commit_counts: &[usize],
    ) -> Self {
        let mut answers = Vec::new();
        for (seed, &commit_count) in commit_counts.iter().enumerate() {
            let node = start_node(&store, seed as u64, layout).await;
            if seed == 0 {
                node.create_tenants().await;
                sleep(Duration::from_secs(3)).await;
            }
            for index in 0..commit_count {
                let word_count = if index == 2 { 300 } else { 2 };
                node.commit_row(TENANTS[index % 2], &format!("{seed}-{index}"), word_count).await;
            }
            answers.clear();
            for tenant in TENANTS {
                // This read ends the stream with an empty segment, whose loss changes no answer.
                sleep(Duration::from_millis(500)).await;
                let read = json!({"min_position": 0, "queries": [{"type": "count"}]});
                node.send_request(tenant, TenantOperation::Query, read).await;
                answers.push(node.query_all_models(tenant).await["results"].take());
            }
            sleep(Duration::from_millis(100)).await;
            node.process.kill();
        }
        assert!(answers.iter().all(Value::is_array), "{answers:?}");
        Self { store, layout, answers }
    }

    fn list_slot_keys(&self) -> Vec<String> {
        let keys = self.store.inspect_keys("streams/").into_iter();
        keys.filter(|key| parse_slot_key(key).is_some()).collect()
    }

    /// Returns the `tenants` that get `corruption`. The others must give the expected answers.
    async fn list_corrupt_tenants<'a>(
        &self,
        node: &TestNode,
        tenants: &[&'a str],
        context: &str,
    ) -> Vec<&'a str> {
        let mut corrupt_tenants = Vec::new();
        for tenant in tenants {
            let (reply, index) = (node.query_all_models(tenant).await, *tenant != TENANTS[0]);
            if reply["results"] != self.answers[usize::from(index)] {
                assert_eq!(reply["error"]["code"], "corruption", "{context}: {reply}");
                corrupt_tenants.push(*tenant);
            }
        }
        corrupt_tenants
    }

    /// Returns the tenants whose backup fails. The others must be restored whole.
    async fn list_failed_backups(&self, store: &MemoryBucket, context: &str) -> Vec<&str> {
        let (runtime, progress) = (Runtime::new_simulated(7), ProgressBar::hidden());
        let restored_store = MemoryBucket::default();
        let [source, backup, restored] = [store, &MemoryBucket::default(), &restored_store]
            .map(|store| Database::new(store.open_bucket(&runtime), &runtime));
        let result = back_up_database(&source, &backup, &BackupOptions::default(), &progress).await;
        let message = result.err().map(|error| error.to_string()).unwrap_or_default();
        let (failed, copied): (Vec<_>, Vec<_>) =
            TENANTS.iter().partition(|tenant| message.contains(&format!("\n{tenant}: ")));
        assert_eq!(failed.is_empty(), message.is_empty(), "{context}: {message}");
        if !copied.is_empty() {
            let node = start_node(&restored_store, 8, self.layout).await;
            let tenants = copied.iter().map(|name: &&str| name.parse().unwrap()).collect();
            let options = RestoreOptions { tenants, ..RestoreOptions::default() };
            restore_database(&backup, &restored, &options, &progress).await.unwrap();
            assert_eq!(self.list_corrupt_tenants(&node, &copied, context).await, [""; 0]);
            node.process.kill();
        }
        failed
    }

    /// Replaces each of `keys` by `content`, and returns the tenants that this damages.
    async fn check_damage(&self, keys: &[String], content: Option<Bytes>) -> Vec<&'static str> {
        let store = copy_store(&self.store);
        keys.iter().for_each(|key| store.overwrite_object(key, content.clone()));
        let report = check_store(&store, &[]).await.unwrap();
        let context = &format!("{keys:?}\n{report}");
        let damages = report.damaged_objects.values();
        let affected = BTreeSet::from_iter(damages.flat_map(|damage| &damage.tenants));
        let failed_backups = self.list_failed_backups(&store, context).await;

        let node = start_node(&store, 9, self.layout).await;
        sleep(COLLECTION_TIME).await;
        let corrupt_tenants = self.list_corrupt_tenants(&node, &TENANTS, context).await;
        let affected = Vec::from_iter(affected.into_iter().map(TenantName::as_str));
        assert_eq!([&affected, &failed_backups], [&corrupt_tenants; 2], "{context}");

        for key in keys.iter().filter(|key| store.inspect_object(key) == content) {
            store.overwrite_object(key, self.store.inspect_object(key));
        }
        sleep(Duration::from_secs(25)).await;
        assert_eq!(self.list_corrupt_tenants(&node, &TENANTS, context).await, [""; 0], "{context}");
        assert_eq!(node.process.get_panic_messages(), [""; 0]);
        node.process.kill();
        let report = check_store(&store, &[]).await.unwrap();
        assert!(report.damaged_objects.is_empty(), "{context}\nafter the repair: {report}");
        corrupt_tenants
    }
}

#[lantern_virtual_time::test]
async fn all_readers_agree_after_the_loss_of_any_object() {
    for commit_counts in [&[30][..], &[6, 6]] {
        let database = IntactDatabase::write_streams(Layout::Shared, commit_counts).await;
        let mut corrupt_counts = BTreeSet::new();
        for prefix in ["blobs/", "runs/", "streams/"] {
            for key in database.store.inspect_keys(prefix) {
                corrupt_counts.insert(database.check_damage(&[key], None).await.len());
            }
        }
        assert_eq!(Vec::from_iter(corrupt_counts), [0, 1, 2]);
    }
}

#[lantern_virtual_time::test]
async fn all_readers_agree_after_the_loss_of_any_run_of_segments() {
    let database = IntactDatabase::write_streams(Layout::Shared, &[24]).await;
    assert!(database.store.inspect_keys("streams/").iter().any(|key| key.contains("/packs/")));
    let (keys, mut corrupt_counts) = (database.list_slot_keys(), BTreeSet::new());
    for end in 2..keys.len() {
        for start in 0..end - 1 {
            corrupt_counts.insert(database.check_damage(&keys[start..end], None).await.len());
        }
    }
    assert!(corrupt_counts.contains(&0) && corrupt_counts.contains(&2), "{corrupt_counts:?}");
}

#[lantern_virtual_time::test]
async fn lost_trim_is_named_although_no_tenant_needs_it() {
    let store = IntactDatabase::write_streams(Layout::Shared, &[4]).await.store;
    let key = store.inspect_keys("streams/").pop().unwrap();
    store.overwrite_object(&key, None);
    let report = check_store(&store, &[]).await.unwrap();
    assert!(key.ends_with("/trim") && report.damaged_objects.contains_key(&key), "{report}");
    assert!(report.damaged_objects.values().all(|damage| damage.tenants.is_empty()), "{report}");
}

#[lantern_virtual_time::test]
async fn damaged_record_fails_only_the_backup_of_its_tenant() {
    for layout in [Layout::Shared, Layout::Dedicated] {
        let database = IntactDatabase::write_streams(layout, &[8]).await;
        let find_record = |key: String| {
            let mut content = database.store.inspect_object(&key)?.to_vec();
            let offset = content.windows(3).rposition(|bytes| bytes == b"0-3")?;
            content[offset] ^= 1;
            Some((key, content))
        };
        let (key, content) = database.list_slot_keys().into_iter().find_map(find_record).unwrap();
        assert_eq!(database.check_damage(&[key], Some(content.into())).await, ["second"]);
    }
}

/// A writer repeats sections only while its PUTs take time.
#[lantern_virtual_time::test]
async fn all_readers_agree_after_damage_to_segments_that_repeat_sections() {
    let write_latency = FaultProfile::STANDARD.write_latency;
    let store = MemoryBucket::new(FaultProfile { write_latency, ..FaultProfile::NONE }, 1);
    let database = IntactDatabase::write_streams_to(store, Layout::Shared, &[24]).await;
    let (keys, mut harmless_loss_count) = (database.list_slot_keys(), 0);
    for (index, key) in keys.iter().enumerate().take(keys.len() - 3) {
        let mut content = database.store.inspect_object(key).unwrap().to_vec();
        *content.last_mut().unwrap() ^= 1;
        let is_repeated = database.store.inspect_object(&keys[index + 1]).unwrap()[4] == 2;
        for content in [None, Some(content.into()), Some("damaged".into())] {
            let is_loss = content.is_none();
            let corrupt_tenants = database.check_damage(&keys[index..=index], content).await;
            if is_repeated && is_loss {
                assert_eq!(corrupt_tenants, [""; 0], "{key}");
                harmless_loss_count += 1;
            }
        }
        for count in [2, 3] {
            database.check_damage(&keys[index..index + count], None).await;
        }
    }
    assert!(harmless_loss_count >= 5, "{harmless_loss_count}");
}
