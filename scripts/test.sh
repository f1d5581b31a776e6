#!/usr/bin/env bash
# Runs the formatters, the linters and every test, without retries.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo fmt --all --check
cargo clippy --locked --workspace --all-targets -- -D warnings
cargo_test=(cargo test --locked --workspace --features "lantern-s3sim/external-s3,lantern/external-s3")
scripts/with-external-s3 "${cargo_test[@]}"
# The tests on public data sets are reported as ignored above.
if [ -n "${LANTERN_TEST_DATA:-}" ]; then
  "${cargo_test[@]}" --test engine -- --ignored cora cranfield_bm25 ${LANTERN_TEST_EMBEDDINGS:+cranfield_vector}
fi
# `cargo test` has built target/debug/lantern.
scripts/test-clients.sh
