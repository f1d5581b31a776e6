#!/usr/bin/env bash
# Runs the formatters, the linters and every test, without retries.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo fmt --all --check
cargo clippy --locked --workspace --all-targets -- -D warnings
cargo_test=(cargo test --locked --workspace --features "lantern-s3sim/external-s3,lantern/external-s3")
scripts/with-external-s3 "${cargo_test[@]}"
if command -v minio >/dev/null || [ -n "${LANTERN_REQUIRE_PROGRAMS:-}" ]; then
  LANTERN_TEST_S3_SERVER=minio scripts/with-external-s3 "${cargo_test[@]}" --test processes --test contract external_s
else
  echo "Skipped the tests on MinIO: minio is not on PATH."
fi
# The tests on public data sets are reported as ignored above.
if [ -n "${LANTERN_TEST_DATA:-}" ]; then
  "${cargo_test[@]}" --test engine -- --ignored cora cranfield_bm25 ${LANTERN_TEST_EMBEDDINGS:+cranfield_vector}
fi
# `cargo test` has built target/debug/lantern.
scripts/test-clients.sh
