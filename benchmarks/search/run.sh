#!/usr/bin/env bash
# Runs Lantern and its peers alternately, and appends a JSON line for each measurement to OUTPUT.
#
#   run.sh LANTERN_EXECUTABLE OUTPUT [FLAG...]     for example: --rows 1000000
#
# The flags are those of `search-benchmark --help`. A million rows need about 25 GB of memory and
# 25 GB in $TMPDIR.
set -euo pipefail
directory=$(dirname "$(realpath "$0")")
if [[ -z ${POSTGRES:-} ]]; then
    exec "$directory/../with-postgres" "$0" "$@"
fi
executable=$1 output=$2
shift 2

(cd "$directory" && cargo build --quiet --release)
benchmark=${CARGO_TARGET_DIR:-$directory/target}/release/search-benchmark
for _ in $(seq "${REPEATS:-3}"); do
    "$benchmark" "$@" server "$executable"
    "$benchmark" "$@" pgvector "$POSTGRES"
    "$benchmark" "$@" library merged
    "$benchmark" "$@" tantivy
done | tee -a "$output"
