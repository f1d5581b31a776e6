//! Which commits are refused, and what that costs while a tenant cannot upload its runs.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{
    TenantName,
    TenantOperation::{Commit, Query},
};
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::{
    harness::{Reply, TestCluster, create_options, sleep_seconds},
    saturation::create_upsert,
};

const TENANT: &str = "lab";

struct Fixture {
    cluster: TestCluster,
    owner: usize,
    forwarder: usize,
}

impl Fixture {
    /// Commits until the gate `checkpoints` refuses the tenant. The first request id is `saved`.
    async fn start() -> Self {
        let mut options = create_options(Layout::Shared);
        options.tenant.checkpoint_bytes = 16 << 10;
        options.tenant.max_memtable_bytes = 64 << 10;
        let cluster = TestCluster::start(2, options).await;
        let owner = cluster.create_tenant(0, TENANT).await;
        let fixture = Self { cluster, owner, forwarder: 1 - owner };
        fixture.cluster.store.set_write_filter(|key| !key.starts_with("runs/"));
        assert_eq!(
            fixture.send_commit(fixture.forwarder, &create_saved_commit()).await.status,
            200
        );
        while fixture.send_commit(owner, &fixture.create_commit()).await.status == 200 {}
        fixture
    }

    fn create_commit(&self) -> Value {
        let request_id = self.cluster.runtime.random_u64().to_string();
        json!({"request_id": request_id, "operations": [create_upsert(&self.cluster, 0)]})
    }

    async fn send_commit(&self, node: usize, commit: &Value) -> Reply {
        self.cluster.send_request(node, TENANT, Commit, commit).await.unwrap()
    }

    /// Sends 1,000 commits to `node` within a second, and checks that all are refused.
    async fn refuse_commits(&self, node: usize) -> Vec<Reply> {
        let send_commit = async |index: u64| {
            sleep(Duration::from_millis(index)).await;
            let reply = self.send_commit(node, &self.create_commit()).await;
            let error = &reply.body["error"];
            assert_eq!(
                (&error["gate"], &error["outcome"]),
                (&json!("checkpoints"), &json!("refused"))
            );
            assert_eq!((reply.status, reply.owner), (429, Some(self.owner)));
            reply
        };
        join_all((0..1000).map(send_commit)).await
    }

    async fn resume_checkpoints(&self) {
        self.cluster.store.set_write_filter(|_| true);
        while self.cluster.get_metrics(self.owner).tenant.memtable_bytes > 48 << 10 {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

fn create_saved_commit() -> Value {
    crate::harness::create_commit("saved")
}

#[lantern_virtual_time::test]
async fn node_forwards_few_commits_that_the_owner_refuses() {
    let fixture = Fixture::start().await;
    let count_forwards = || fixture.cluster.get_metrics(fixture.forwarder).forwards_total;
    let previous_count = count_forwards();
    fixture.refuse_commits(fixture.forwarder).await;
    let forward_count = count_forwards() - previous_count;
    assert!((20..=60).contains(&forward_count), "{forward_count}");
}

#[lantern_virtual_time::test]
async fn node_forwards_all_commits_once_the_owner_has_accepted_one() {
    let fixture = Fixture::start().await;
    let send_commits = async {
        for _ in 0..10_000 {
            fixture.send_commit(fixture.forwarder, &fixture.create_commit()).await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        biased;
        () = fixture.resume_checkpoints() => {}
        () = send_commits => panic!("no checkpoint has finished"),
    }
    sleep(Duration::from_millis(30)).await;
    assert_eq!(fixture.send_commit(fixture.forwarder, &fixture.create_commit()).await.status, 200);
    let commits = [(); 3].map(|()| fixture.create_commit());
    let replies =
        join_all(commits.iter().map(|commit| fixture.send_commit(fixture.forwarder, commit)));
    assert!(replies.await.iter().all(|reply| reply.status == 200));
}

#[lantern_virtual_time::test]
async fn refused_retry_of_a_saved_commit_stays_retryable_and_is_replayed() {
    let fixture = Fixture::start().await;
    fixture.refuse_commits(fixture.forwarder).await;
    for node in [fixture.forwarder, fixture.owner] {
        let error = &fixture.send_commit(node, &create_saved_commit()).await.body["error"];
        assert_eq!((&error["outcome"], &error["retryable"]), (&json!("refused"), &json!(true)));
    }
    fixture.resume_checkpoints().await;
    sleep_seconds(1).await;
    let reply = fixture.send_commit(fixture.forwarder, &create_saved_commit()).await;
    assert_eq!((reply.status, &reply.body["replayed"]), (200, &json!(true)));
}

#[lantern_virtual_time::test]
async fn retry_delay_follows_the_backlog_of_refused_commits() {
    let fixture = Fixture::start().await;
    let get_delay = |reply: &Reply| reply.body["error"]["retry_after"].as_u64();
    let replies = fixture.refuse_commits(fixture.owner).await;
    assert_eq!([&replies[0], &replies[999]].map(get_delay), [Some(1), Some(4)]);
    let reply = fixture.send_commit(fixture.forwarder, &fixture.create_commit()).await;
    assert_eq!(get_delay(&reply), Some(4));
    sleep_seconds(4).await;
    assert_eq!(
        get_delay(&fixture.send_commit(fixture.owner, &fixture.create_commit()).await),
        Some(1)
    );
}

#[lantern_virtual_time::test]
async fn queries_that_fill_their_share_of_the_memory_refuse_no_commit_of_their_tenant() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, TENANT).await;
    let tenant = TenantName::new(TENANT).unwrap();
    let fill_share = |index: usize| {
        let node = cluster.get_node(index).node;
        let sizes = [1 << 20, 0].into_iter();
        Vec::from_iter(sizes.flat_map(|size| {
            let (node, tenant) = (node.clone(), tenant.clone());
            std::iter::from_fn(move || node.reserve_request(&tenant, &Query, size).ok())
        }))
    };
    let _waiting_queries = [0, 1].map(fill_share);
    for node in [owner, 1 - owner] {
        assert_eq!(cluster.commit_row(node, TENANT, &node.to_string()).await.status, 200);
    }
}
