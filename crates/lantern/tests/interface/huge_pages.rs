//! Transparent huge pages, which keep more memory resident than a small `--memory-limit` allows.

use crate::harness::TestCluster;

#[tokio::test]
async fn node_with_a_small_memory_limit_uses_no_huge_pages() {
    let flags = vec!["--memory-limit=256MiB".to_owned()];
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, flags).await;
    let pid = cluster.processes.get_description().nodes[0].pid;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    assert!(!status.contains("THP_enabled:\t1"), "{status}");
}
