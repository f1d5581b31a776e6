#!/usr/bin/env bash
# Breaks each safety rule of the log in turn, in the real code, and requires a test to fail.
#
# Usage: scripts/check-mutations.sh [CARGO_TEST_ARGUMENTS...]
# The default arguments select the log's protocol tests. Others can select any test that depends
# on lantern-log. The exhaustive model checks the same mutations within its own tests.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ $# -eq 0 ]; then set -- -p lantern-log --test protocol; fi
run_tests() { cargo test --locked --features lantern-log/mutations "$@" 2>&1; }

if ! output=$(unset LANTERN_MUTATION && run_tests "$@"); then
    echo "$output"
    echo "The tests fail without a mutation." >&2
    exit 1
fi

mutations=$(sed -n '/^pub(crate) enum Mutation/,/cfg(test)/s/^    \([A-Za-z]*\),$/\1/p' crates/lantern-log/src/mutation.rs)
if [ -z "$mutations" ]; then
    echo "Found no mutation in crates/lantern-log/src/mutation.rs." >&2
    exit 1
fi

exit_status=0
for mutation in $mutations; do
    output=$(LANTERN_MUTATION=$mutation run_tests "$@") || true
    failed_tests=$(sed -n 's/^test \(.*\) \.\.\. FAILED$/\1/p' <<<"$output" | sort)
    if [ -z "$failed_tests" ]; then
        echo "NOT DETECTED  $mutation"
        exit_status=1
    else
        echo "detected      $mutation by $(wc -l <<<"$failed_tests"): $(head -n 1 <<<"$failed_tests")"
    fi
done
exit $exit_status
