//! A node stays up after a long crash loop, which has left one orphaned stream for each process.

use lantern_node::Layout;

use crate::harness::{TestCluster, create_options, sleep_seconds};

/// On real sockets, such a burst of reads delays commits. Virtual time shows only its rate.
#[lantern_virtual_time::test]
async fn many_orphaned_streams_are_collected_without_a_burst_of_reads() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    for index in 0..300 {
        assert_eq!(cluster.commit_row(0, "lab", &index.to_string()).await.status, 200);
        cluster.kill_node(0);
        cluster.start_nodes([0]).await;
    }
    let count_reads = || cluster.store.get_statistics().requests.get;
    let mut max_read_count = 0;
    for _ in 0..400 {
        let initial_count = count_reads();
        sleep_seconds(1).await;
        max_read_count = max_read_count.max(count_reads() - initial_count);
    }
    assert!(max_read_count < 1500, "{max_read_count} reads in one second");
    let keys = cluster.store.inspect_keys("streams/");
    let trimmed_count = keys.iter().filter(|key| key.ends_with("/trim")).count();
    assert!(trimmed_count >= 300, "only {trimmed_count} streams are trimmed");
}
