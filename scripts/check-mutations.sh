#!/usr/bin/env bash
# Breaks each safety rule of one protocol in turn, in the real code, and requires a test to fail.
#
# Usage: scripts/check-mutations.sh [log|readers [CARGO_TEST_ARGUMENTS...]]
# Without arguments it checks both protocols with their own tests. Other arguments can select any
# test that depends on lantern-log. The exhaustive models check the same mutations themselves.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-both} in
    both) scripts/check-mutations.sh log && exec scripts/check-mutations.sh readers; exit 1 ;;
    log) source_file=crates/lantern-log/src/mutation.rs tests=(-p lantern-log --test protocol) ;;
    readers) source_file=crates/lantern-tenant/src/mutation.rs tests=(-p lantern-tenant --test engine readers::) ;;
    *) echo "The protocol is '$1', but must be 'log' or 'readers'." >&2; exit 2 ;;
esac
shift
if [ $# -eq 0 ]; then set -- "${tests[@]}"; fi
run_tests() { cargo test --locked --features lantern-log/mutations "$@" 2>&1; }

if ! output=$(unset LANTERN_MUTATION && run_tests "$@"); then
    echo "$output"
    echo "The tests fail without a mutation." >&2
    exit 1
fi

mutations=$(sed -n '/^pub(crate) enum Mutation/,/cfg(test)/s/^    \([A-Za-z]*\),$/\1/p' "$source_file")
if [ -z "$mutations" ]; then
    echo "Found no mutation in $source_file." >&2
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
