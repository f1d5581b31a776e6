//! An owner and a reader whose messages the test delivers, repeats and withholds.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use lantern_api::{ErrorCode, QueryRequest, TenantName};
use lantern_bucket::{Connectivity, MemoryBucket};
use lantern_cache::{Cache, CacheOptions};
use lantern_query::Shard;
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryUse, TaskSize};
use lantern_snapshot::{Part, ShardEncoder, Snapshot};
use lantern_tenant::{
    Feed, FeedUpdate, ReadPosition, ReaderRefusal, ReaderStatus, Replicas, ShardRouter,
    TenantContext, TenantError, TenantOptions,
};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::support::{Owner, get_api_error, parse, sleep_seconds, upsert};

struct Reader {
    context: TenantContext,
    replicas: Replicas,
    client: MemoryBucket,
}

fn create_count_query() -> QueryRequest {
    parse(json!({"queries": [{"type": "count"}]}))
}

async fn insert_row(owner: &Owner, id: &str) {
    owner.commit(json!([upsert(id, json!({}))])).await;
}

async fn prove_position(owner: &Owner) -> ReadPosition {
    let (position, proof) = owner.tenant.delegate_query(&create_count_query()).unwrap();
    proof.await.unwrap();
    position
}

impl Reader {
    fn new(owner: &Owner, options: TenantOptions) -> Self {
        let runtime = Runtime::new_simulated(100);
        let client = owner.client.create_client("reader");
        let bucket = client.open_bucket(&runtime);
        let cache = Cache::new(bucket, runtime.clone(), CacheOptions::default());
        let context = TenantContext::new(runtime, cache, options);
        Self { replicas: Replicas::new(context.clone()), context, client }
    }

    /// Returns an owner with one row, and a reader that is up to date.
    async fn start() -> (Owner, Self, Feed) {
        let owner = Owner::create().await;
        insert_row(&owner, "first").await;
        let (reader, mut feed) =
            (Self::new(&owner, TenantOptions::default()), owner.tenant.open_feed());
        reader.follow_feed(&mut feed).await;
        assert_eq!(reader.count_rows(prove_position(&owner).await).await, Ok(1));
        (owner, reader, feed)
    }

    fn apply_update(&self, update: FeedUpdate) -> Option<ReaderStatus> {
        self.replicas.apply_update(&"lab".parse().unwrap(), update)
    }

    fn deliver_update(&self, feed: &mut Feed) {
        let status = self.apply_update(feed.create_update());
        feed.set_status(status);
    }

    /// Delivers updates for one second.
    async fn follow_feed(&self, feed: &mut Feed) {
        for _ in 0..10 {
            sleep(Duration::from_millis(100)).await;
            self.deliver_update(feed);
        }
    }

    async fn count_rows(&self, position: ReadPosition) -> Result<u64, ReaderRefusal> {
        let get_count =
            |response: lantern_api::QueryResponse| Ok(response.results[0].count.unwrap());
        self.replicas
            .execute_query(&"lab".parse().unwrap(), position, create_count_query(), get_count)
            .await
    }
}

#[lantern_virtual_time::test]
async fn reader_answers_like_the_owner_through_checkpoints_merges_and_repeated_updates() {
    let options =
        TenantOptions { checkpoint_bytes: 40_000, freeze_row_count: 8, ..Default::default() };
    let owner = Owner::create_with(options.clone()).await;
    let (reader, mut feed) = (Reader::new(&owner, options), owner.tenant.open_feed());
    reader.follow_feed(&mut feed).await;
    let request: QueryRequest = parse(json!({"queries": [
        {"type": "get", "ids": ["0000", "0007", "0019"], "select": ["*"]},
        {"type": "count", "filter": {"revision": {"$gte": 30}}},
    ]}));
    let mut updates = Vec::new();
    for revision in 0..60 {
        owner.write_rows(1 + revision * 7 % 20, revision as u64).await;
        reader.deliver_update(&mut feed);
        match revision % 15 {
            4 => _ = owner.commit(json!([{"op": "delete", "id": "0007"}])).await,
            9 => _ = owner.tenant.drop_field("padding").await.unwrap(),
            14 => _ = owner.tenant.compact().await.unwrap(),
            _ => {}
        }
        updates.push(feed.create_update());
        reader.deliver_update(&mut feed);
        reader.apply_update(updates[revision * 3 / 4].clone());
        let (position, name) = (prove_position(&owner).await, owner.tenant.get_log().get_tenant());
        let actual =
            reader.replicas.execute_query(name, position, request.clone(), Ok).await.unwrap();
        assert_eq!(json!(actual), json!(owner.tenant.query(request.clone()).await.unwrap()));
    }
    assert!(reader.context.get_metrics().freeze_count > 0);
    assert_eq!(reader.context.get_metrics().written_run_bytes, 0);
}

#[lantern_virtual_time::test]
async fn lagging_reader_waits_briefly_for_the_position_and_never_answers_before_it() {
    let (owner, reader, mut feed) = Reader::start().await;
    insert_row(&owner, "second").await;
    let position = prove_position(&owner).await;
    assert_eq!(reader.count_rows(position).await, Err(ReaderRefusal::NotReady));
    let deliver_late = async {
        sleep(Duration::from_millis(20)).await;
        reader.deliver_update(&mut feed);
    };
    assert_eq!(tokio::join!(reader.count_rows(position), deliver_late).0, Ok(2));
}

#[lantern_virtual_time::test]
async fn reader_that_missed_records_continues_from_the_next_checkpoint() {
    let (owner, reader, mut feed) = Reader::start().await;
    insert_row(&owner, "missed").await;
    owner.tenant.checkpoint().await.unwrap();
    insert_row(&owner, "third").await;
    let position = prove_position(&owner).await;
    reader.deliver_update(&mut feed);
    assert_eq!(reader.count_rows(position).await, Err(ReaderRefusal::NotReady));
    reader.follow_feed(&mut feed).await;
    assert_eq!(reader.count_rows(position).await, Ok(3));
}

#[lantern_virtual_time::test]
async fn reader_never_shows_an_unconfirmed_record() {
    let (owner, reader, mut feed) = Reader::start().await;
    let position = prove_position(&owner).await;
    owner.disconnect();
    let mut commit = pin!(insert_row(&owner, "unconfirmed"));
    timeout(Duration::from_millis(100), &mut commit).await.unwrap_err();
    reader.deliver_update(&mut feed);
    assert_eq!(reader.count_rows(position).await, Ok(1));
}

#[lantern_virtual_time::test]
async fn replaced_owner_cannot_prove_the_answer_of_its_reader() {
    let (owner, _reader, _feed) = Reader::start().await;
    insert_row(&owner.take_over().await, "second").await;
    for min_position in [Some(lantern_api::Position(1)), None] {
        let request = QueryRequest { min_position, ..create_count_query() };
        let (_, proof) = owner.tenant.delegate_query(&request).unwrap();
        assert!(matches!(proof.await, Err(TenantError::NotOwner)));
    }
}

#[lantern_virtual_time::test]
async fn reader_keeps_the_incarnations_of_a_recreated_tenant_apart() {
    let (owner, reader, _feed) = Reader::start().await;
    let (old_position, old_update) =
        (prove_position(&owner).await, owner.tenant.open_feed().create_update());
    owner.tenant.delete().await.unwrap();
    let successor = owner.take_over().await;
    let mut feed = successor.tenant.open_feed();
    assert_eq!(
        reader.count_rows(prove_position(&successor).await).await,
        Err(ReaderRefusal::NotReady)
    );
    successor.write_rows(5, 0).await;
    reader.follow_feed(&mut feed).await;
    assert_eq!(reader.count_rows(prove_position(&successor).await).await, Ok(5));
    assert_eq!(reader.count_rows(old_position).await, Err(ReaderRefusal::NotReady));
    assert_eq!(reader.apply_update(old_update), None);
}

#[lantern_virtual_time::test]
async fn reader_without_a_run_refuses_until_it_can_read_it() {
    let (owner, _, _) = Reader::start().await;
    let (reader, mut feed) =
        (Reader::new(&owner, TenantOptions::default()), owner.tenant.open_feed());
    let (position, update) = (prove_position(&owner).await, feed.create_update());
    feed.set_status(None);
    insert_row(&owner, "first").await;
    owner.tenant.compact().await.unwrap();
    sleep_seconds(10).await;
    feed.set_status(reader.apply_update(update));
    sleep_seconds(1).await;
    assert_eq!(reader.count_rows(position).await, Err(ReaderRefusal::NotReady));
    assert_eq!(reader.context.get_metrics().failed_maintenance_count, 0);
    reader.follow_feed(&mut feed).await;
    reader.follow_feed(&mut feed).await;
    assert_eq!(reader.count_rows(position).await, Ok(1));
}

#[lantern_virtual_time::test]
async fn replaced_runs_are_deleted_once_the_reader_has_left_them() {
    let (owner, reader, mut feed) = Reader::start().await;
    insert_row(&owner, "first").await;
    assert!(!owner.tenant.compact().await.unwrap().retained_by.is_empty());
    reader.follow_feed(&mut feed).await;
    assert!(owner.tenant.compact().await.unwrap().retained_by.is_empty());
    sleep_seconds(10).await;
    assert_eq!(owner.list_run_keys().len(), 1);
}

#[lantern_virtual_time::test]
async fn reader_without_memory_lags_until_a_checkpoint_and_frees_everything_when_updates_end() {
    let owner = Owner::create().await;
    let reader =
        Reader::new(&owner, TenantOptions { ledger_capacity_bytes: 200_000, ..Default::default() });
    let (mut feed, ledger) = (owner.tenant.open_feed(), reader.context.get_ledger());
    owner.write_rows(10, 0).await;
    owner.write_rows(200, 1).await;
    reader.follow_feed(&mut feed).await;
    assert!((20_000..40_000).contains(&ledger.get_bytes(MemoryUse::Replica)));
    let position = prove_position(&owner).await;
    assert_eq!(reader.count_rows(position).await, Err(ReaderRefusal::NotReady));
    owner.tenant.checkpoint().await.unwrap();
    insert_row(&owner, "last").await;
    reader.follow_feed(&mut feed).await;
    assert_eq!(reader.count_rows(position).await, Ok(201));
    assert!((1..2000).contains(&ledger.get_bytes(MemoryUse::Replica)));
    sleep_seconds(7).await;
    assert_eq!((reader.replicas.count_tenants(), ledger.get_total_bytes()), (0, 0));
}

#[lantern_virtual_time::test]
async fn reader_leaves_a_result_with_a_cursor_to_the_owner() {
    let (owner, reader, mut feed) = Reader::start().await;
    let create_edge = |target| json!({"op": "upsert_edge", "source": "first", "label": "cites", "target": target});
    owner.commit(json!([create_edge("a"), create_edge("b")])).await;
    reader.deliver_update(&mut feed);
    let (position, name) = (prove_position(&owner).await, owner.tenant.get_log().get_tenant());
    for (limit, expected) in [(1, Err(ReaderRefusal::NeedsOwner)), (2, Ok(()))] {
        let request = parse(json!({"queries": [{"type": "edges", "limit": limit}]}));
        assert_eq!(
            reader.replicas.execute_query(name, position, request, |_| Ok(())).await,
            expected
        );
    }
    let cursor = owner.query_one(json!({"type": "edges", "limit": 1})).await.next_cursor.unwrap();
    let request = parse(json!({"queries": [{"type": "edges", "cursor": cursor}]}));
    assert!(owner.tenant.delegate_query(&request).is_none());
}

#[lantern_virtual_time::test]
async fn owner_keeps_the_queries_that_need_its_snapshots_or_its_errors() {
    let owner = Owner::create().await;
    let unreached = json!({"queries": [{"type": "count"}], "min_position": 9});
    for request in [
        json!({"queries": [{"type": "count"}, {"type": "scan"}]}),
        json!({"queries": [{"type": "count"}], "at_position": 0}),
        unreached.clone(),
    ] {
        assert!(owner.tenant.delegate_query(&parse(request)).is_none());
    }
    assert_eq!(get_api_error(owner.query(unreached).await).code, ErrorCode::PositionNotReached);
}

#[lantern_virtual_time::test]
async fn reader_refuses_an_activation_without_the_checkpoint_before_it() {
    let owner = Owner::create().await;
    owner.commit(json!([upsert("a", json!({"title": "seal"}))])).await;
    owner.tenant.checkpoint().await.unwrap();
    let (reader, mut feed) =
        (Reader::new(&owner, TenantOptions::default()), owner.tenant.open_feed());
    reader.follow_feed(&mut feed).await;
    reader.client.set_connectivity(Connectivity::Unreachable);
    owner.tenant.update_schema(parse(json!({"text": {"title": {}}}))).await.unwrap();
    for _ in 0..200 {
        reader.deliver_update(&mut feed);
        sleep(Duration::from_millis(10)).await;
    }
    let count_matches = async || {
        let request = parse(
            json!({"queries": [{"type": "search", "text": {"field": "title", "query": "seal"}}]}),
        );
        let (position, name) = (prove_position(&owner).await, owner.tenant.get_log().get_tenant());
        let reply = reader.replicas.execute_query(name, position, request, Ok).await;
        reply.map(|reply| reply.results[0].rows.as_ref().unwrap().len())
    };
    assert_eq!(count_matches().await, Err(ReaderRefusal::NotReady));
    reader.client.set_connectivity(Connectivity::default());
    for _ in 0..30 {
        reader.follow_feed(&mut feed).await;
    }
    assert_eq!(count_matches().await, Ok(1));
}

#[lantern_virtual_time::test]
async fn reader_applies_search_options_and_leaves_pages_to_the_owner() {
    let (owner, reader, mut feed) = Reader::start().await;
    let create_row = |n: u64| {
        upsert(&n.to_string(), json!({"body": "sealed logs", "embedding": [1, n], "n": [n]}))
    };
    owner.commit((0..6).map(create_row).collect()).await;
    reader.follow_feed(&mut feed).await;
    let mut request = json!({"explain": true, "queries": [{
        "type": "search",
        "vector": {"field": "embedding", "id": "1"},
        "filter": {"body": {"$match": "seal"}, "n": {"$elemMatch": {"$gt": 0, "$lt": 5}}},
        "boost": {"field": "n", "origin": 4, "half_life": 1},
        "snippets": {"fields": ["body"]},
    }]});
    let expected = owner.query(request.clone()).await.unwrap().results;
    let (tenant, position) = ("lab".parse().unwrap(), prove_position(&owner).await);
    let response =
        reader.replicas.execute_query(&tenant, position, parse(request.clone()), Ok).await.unwrap();
    assert_eq!(expected[0].rows.as_ref().unwrap().len(), 3);
    assert_eq!(json!(response.results), json!(expected));
    let counts = response.explain.unwrap().counts.unwrap();
    assert!(counts.rows_read >= 3 && counts.vectors_read >= 3, "{counts:?}");
    request["queries"][0]["offset"] = 0.into();
    assert!(owner.tenant.delegate_query(&parse(request)).is_none());
}

/// Keeps the snapshot of the last query.
#[derive(Default)]
struct SnapshotRecorder(Mutex<Option<Snapshot>>);

impl ShardRouter for SnapshotRecorder {
    fn is_sharded(&self, _: &TenantName) -> bool {
        true
    }

    fn divide_snapshot(
        &self,
        _: &TenantName,
        snapshot: &Snapshot,
        _: &[Part],
        _: TaskSize,
    ) -> Vec<Shard> {
        *self.0.lock().unwrap() = Some(snapshot.clone());
        Vec::new()
    }
}

#[lantern_virtual_time::test]
async fn field_that_only_a_tagged_schema_has_reaches_readers_and_shards() {
    let (owner, early_reader, mut early_feed) = Reader::start().await;
    let recorder = Arc::<SnapshotRecorder>::default();
    let query_snapshot = async |reader: &Reader, feed: &mut Feed| {
        reader.context.set_shard_router(recorder.clone());
        reader.follow_feed(feed).await;
        assert_eq!(reader.count_rows(prove_position(&owner).await).await, Ok(1));
        recorder.0.lock().unwrap().take().unwrap()
    };
    let get_version = |snapshot: &Snapshot| snapshot.get_schema().get_min_write_version();
    assert_eq!(get_version(&query_snapshot(&early_reader, &mut early_feed).await), 5);

    // The first reader gets the schema in a record, and the second one in a checkpoint.
    owner.tenant.update_schema(parse(json!({"text": {"added": {}}}))).await.unwrap();
    assert_eq!(get_version(&query_snapshot(&early_reader, &mut early_feed).await), 6);
    owner.tenant.checkpoint().await.unwrap();
    let late_reader = Reader::new(&owner, TenantOptions::default());
    let snapshot = query_snapshot(&late_reader, &mut owner.tenant.open_feed()).await;
    assert_eq!(get_version(&snapshot), 6);

    let (state, _) = ShardEncoder::default().describe_snapshot(&snapshot, true).await.unwrap();
    let shard = late_reader.context.create_shard_cache().open_snapshot(&state).unwrap();
    assert_eq!(shard.get_schema(), snapshot.get_schema());
}
