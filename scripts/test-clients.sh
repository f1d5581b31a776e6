#!/usr/bin/env bash
# Lints all Python, TypeScript and JavaScript, and tests the client libraries, the example, the
# console and the OpenAPI document against LANTERN_EXECUTABLE (default target/debug/lantern).
#
# Needs Python 3.11, Node.js 20, Chromium and openssl. Installs its pinned tools into .tools and
# node_modules, and downloads the example's embedding model from Hugging Face.
set -euo pipefail
cd "$(dirname "$0")/.."

export PATH="$PWD/.tools/python/bin:$PWD/node_modules/.bin:$PATH"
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
npm run --silent --workspace clients/typescript test
pytest
