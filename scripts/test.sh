#!/usr/bin/env bash
# Runs the formatters, the linters and every test, without retries.
#
# Usage: scripts/test.sh [STEP]...
#
# Without arguments it runs all of `build_steps`, and then all of `test_steps`. With 16 cores or more, the
# steps of each list run concurrently, and each test step has cores of its own, because tests of real
# processes depend on real time. Each step's output is also saved in target/test-logs.
#
# The script installs its pinned tools into .tools and node_modules, and downloads the example's
# embedding model from Hugging Face.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH="$PWD/.tools/python/bin:$PWD/.tools/cargo/bin:$PWD/node_modules/.bin:$PATH"

build_steps=(build_rust lint_rust lint_clients)
test_steps=(test_simulated test_processes test_python test_typescript)
# The sixteenths of the machine's cores that each test step gets.
declare -A core_shares=([test_simulated]=6 [test_processes]=4 [test_python]=5 [test_typescript]=1)

cargo_flags=(--locked --workspace --features "lantern-s3sim/external-s3,lantern/external-s3")
real_time_filter='package(/^lantern(-bench|-client|-s3sim|-server)?$/)'

# Also builds target/debug/lantern, the default LANTERN_EXECUTABLE of the Python and TypeScript tests.
build_rust() {
  command -v cargo-nextest >/dev/null || cargo install --locked --root .tools/cargo cargo-nextest@0.9.143
  scripts/with-external-s3 true &
  cargo test "${cargo_flags[@]}" --no-run
  wait $!
}

lint_rust() {
  cargo fmt --all --check
  if grep --recursive --line-number --include '*.rs' 'tokio::test(.*start_paused' crates tools; then
    echo "These tests have an unseeded scheduler. Declare them with #[lantern_virtual_time::test]." >&2
    return 1
  fi
  # Cargo locks a target directory, so sharing one with `build_rust` would serialize the two steps.
  cargo clippy --locked --workspace --all-targets --target-dir target/clippy -- -D warnings
}

# Also installs the tools of `test_python` and `test_typescript`, and builds the TypeScript client.
lint_clients() {
  if ! cmp -s scripts/requirements.txt .tools/python/requirements.txt; then
    python3 -m venv .tools/python
    pip install --quiet --requirement scripts/requirements.txt
    pip install --quiet --no-deps --no-build-isolation --editable clients/python
    cp scripts/requirements.txt .tools/python
  fi
  for package in . console; do
    if ! cmp -s $package/package-lock.json $package/node_modules/installed-lock.json; then
      (cd $package && npm ci --no-audit --no-fund)
      cp $package/package-lock.json $package/node_modules/installed-lock.json
    fi
  done
  ruff check
  ruff format --check clients examples tests
  mypy
  eslint --max-warnings 0
  npm run --silent --prefix console lint
  npm run --silent --prefix console check-bundle
  npm run --silent --workspace clients/typescript build
}

# The Rust tests that are pure computation or run in virtual time.
test_simulated() {
  cargo nextest run "${cargo_flags[@]}" --filterset "not $real_time_filter"
  cargo test "${cargo_flags[@]}" --doc
  # The tests on public data sets are reported as skipped above.
  if [ -n "${LANTERN_TEST_DATA:-}" ]; then
    cargo nextest run "${cargo_flags[@]}" --test engine --run-ignored only \
      cora cranfield_bm25 ${LANTERN_TEST_EMBEDDINGS:+cranfield_vector}
  fi
}

# The Rust tests that use sockets or processes.
test_processes() {
  scripts/with-external-s3 cargo nextest run "${cargo_flags[@]}" --filterset "$real_time_filter"
  for program in minio azurite-blob; do
    if command -v $program >/dev/null || [ -n "${LANTERN_REQUIRE_PROGRAMS:-}" ]; then
      LANTERN_TEST_S3_SERVER=${program%-blob} scripts/with-external-s3 \
        cargo nextest run "${cargo_flags[@]}" --test processes --test contract external_s
    else
      echo "Skipped the tests on $program, which is not on PATH."
    fi
  done
}

test_python() {
  # The tests of one file share fixtures, so they stay on one worker.
  pytest --numprocesses $((($(nproc) + 1) / 2)) --dist loadfile
}

test_typescript() {
  npm run --silent --workspace clients/typescript test
}

# Runs the step $1 on the cores $2, and prints its output in one piece when it has ended.
run_step() {
  local log_path=target/test-logs/$1.log start_time=$SECONDS exit_status=0
  taskset --cpu-list "$2" scripts/test.sh "$1" >"$log_path" 2>&1 || exit_status=$?
  echo "Step $1 ended with exit status $exit_status after $((SECONDS - start_time)) s." >>"$log_path"
  flock target/test-logs cat "$log_path"
  return $exit_status
}

# Runs every step in the arguments, and fails if any has failed.
run_steps() {
  local cores step_cores offset=0 pids=() exit_status=0
  read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
  mkdir -p target/test-logs
  for step in "$@"; do
    step_cores=("${cores[@]}")
    if ((${#cores[@]} >= 16)) && [ -v "core_shares[$step]" ]; then
      step_cores=("${cores[@]:offset:${#cores[@]} * ${core_shares[$step]} / 16}")
      offset=$((offset + ${#step_cores[@]}))
    fi
    echo "Starting step $step on ${#step_cores[@]} cores."
    run_step "$step" "$(IFS=,; echo "${step_cores[*]}")" &
    if ((${#cores[@]} >= 16)); then pids+=($!); else wait $! || exit_status=1; fi
  done
  for pid in "${pids[@]}"; do wait "$pid" || exit_status=1; done
  for step in "$@"; do tail --lines 1 "target/test-logs/$step.log"; done
  return $exit_status
}

if [ $# -eq 0 ]; then
  # Background jobs ignore SIGINT, so Ctrl-C must terminate them.
  trap 'trap - INT; kill 0' INT
  run_steps "${build_steps[@]}"
  run_steps "${test_steps[@]}"
fi
for step in "$@"; do
  if [[ " ${build_steps[*]} ${test_steps[*]} " != *" $step "* ]]; then
    echo "The step is '$step', but must be one of: ${build_steps[*]} ${test_steps[*]}." >&2
    exit 2
  fi
  "$step"
done
