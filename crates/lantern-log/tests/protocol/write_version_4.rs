//! Runs the other tests again at write version 4, which a cluster has during every upgrade from 0.3.0.
//! Its segments repeat nothing, and its manifests are positional.

use std::process::Command;

use crate::harness::WRITE_VERSION_VARIABLE;

/// These test what only write version 5 does.
const SKIPPED_TESTS: [&str; 5] = [
    "write_version_4::",
    "repeats::",
    "congestion::repeat_count_bounds_the_uploaded_bytes",
    // Their limits on reads and on the latency need repeated sections.
    "packs::fourteen_successors_recover_a_full_tail_in_few_reads",
    "congestion::commits_that_were_held_during_a_takeover_do_not_delay_other_tenants",
];

#[test]
fn other_tests_pass_at_write_version_4() {
    let output = Command::new(std::env::current_exe().unwrap())
        .env(WRITE_VERSION_VARIABLE, "4")
        .args(SKIPPED_TESTS.into_iter().flat_map(|name| ["--skip", name]))
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "with {WRITE_VERSION_VARIABLE}=4:\n{report}");
}
