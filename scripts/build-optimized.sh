#!/usr/bin/env bash
# Builds target/optimized/lantern with profile-guided optimization.
#
# It compiles an instrumented release, runs two workloads on it, and compiles the release again with the
# recorded branch counts. That takes over twice as long as `cargo build --release`, which therefore does
# not do it. Use it for production nodes. journal/profile-guided-optimization.md has the gain.
#
# It needs `rustup component add llvm-tools`, or LLVM_PROFDATA with the path of an `llvm-profdata` that has
# the LLVM version of `rustc -vV`.
set -euo pipefail
cd "$(dirname "$0")/.."

target=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$target/bin/llvm-profdata}
if [ ! -x "$profdata" ]; then
    echo "$profdata is missing; run 'rustup component add llvm-tools', or set LLVM_PROFDATA." >&2
    exit 2
fi
export CARGO_TARGET_DIR=$PWD/target/optimized
executable=$CARGO_TARGET_DIR/$target/release/lantern
work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work_directory"' EXIT

# With --target, build scripts and macros are compiled without the flag.
build_release() { RUSTFLAGS=$1 cargo build --locked --release --target "$target" --bin lantern; }
run_workload() { LLVM_PROFILE_FILE=/dev/null "$executable" bench "$@" --url "$urls" --skip-audit; }

build_release -Cprofile-generate

# A process writes its counts when it exits.
LLVM_PROFILE_FILE=$work_directory/counts/%p.profraw "$executable" dev --nodes 2 --port 0 \
    --data-dir "$work_directory/cluster" -- --cores 2 --cache-limit 2GiB --memory-limit 2GiB &
cluster_pid=$!
until [ -s "$work_directory/cluster/cluster.json" ]; do kill -0 $cluster_pid; sleep 1; done
urls=$(python3 -c 'import json, sys; print(",".join(node["url"] for node in json.load(sys.stdin)["nodes"]))' \
    < "$work_directory/cluster/cluster.json")
run_workload customer --tenants 200 --preload 150000 --rate 1000 --duration 60
run_workload documents --tenants 20 --preload 20000 --bulk-rows 20000 --rate 50 --duration 20 --no-follow-owner
kill $cluster_pid
wait $cluster_pid

"$profdata" merge --sparse --output "$work_directory/merged.profdata" "$work_directory/counts"
build_release "-Cprofile-use=$work_directory/merged.profdata"
cp "$executable" "$CARGO_TARGET_DIR/lantern"
