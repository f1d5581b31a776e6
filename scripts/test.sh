#!/usr/bin/env bash
# Runs the formatters, the linters and every test, without retries.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo fmt --all --check
cargo clippy --locked --workspace --all-targets -- -D warnings
scripts/with-external-s3 cargo test --locked --workspace --features lantern-s3sim/external-s3,lantern/external-s3
# `cargo test` has built target/debug/lantern.
scripts/test-clients.sh
