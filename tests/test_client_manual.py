"""Builds the packages, installs them into empty environments, and runs the samples of docs/clients.md there."""

import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from datetime import UTC, datetime

import numpy as np
import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding

from lantern_client import Transaction
from lantern_client.langchain import LanternVectorStore
from local_cluster import REPOSITORY, TIMEOUT_SECONDS

MANUAL = (REPOSITORY / "docs/clients.md").read_text()
RECOVERY_GUIDE = (REPOSITORY / "docs/recovery.md").read_text()


def run_command(*command, cwd, **environment):
    return subprocess.check_output(command, cwd=cwd, env={**os.environ, **environment}, text=True)


def extract_samples(language):
    """Returns the samples as one program, and the output that their `prints:` comments specify."""
    source = "\n".join(re.findall(rf"^```{language}\n(.*?)^```", MANUAL, re.DOTALL | re.MULTILINE))
    expected_lines = re.findall(r"prints: (.*)", source)
    assert expected_lines
    return source, expected_lines


def test_permission_sample_finds_more_folders_than_one_page_holds(tenant):
    sample, guide = {}, (REPOSITORY / "docs/guides.md").read_text()
    exec(re.search(r"^```python\n(.*?)^```", guide, re.DOTALL | re.MULTILINE)[1], sample)
    tenant.put_schema()
    tenant.load({"id": f"folder:{index}", "members": ["ada" if index else "bob"]} for index in range(1501))
    tenant.load({"id": f"chunk:{index}", "folder": f"folder:{index}"} for index in range(1501))
    for principal, expected_count in [("ada", 1500), ("bob", 1), ("eve", 0)]:
        permission_filter = sample["create_permission_filter"](tenant, [principal])
        assert tenant.query({"type": "count"}, filter=permission_filter)["results"][0]["count"] == expected_count


def read_edges(tenant):
    edges = tenant.query({"type": "edges"}, linearizable=True)["results"][0]["edges"]
    return {(edge["source"], edge["target"]) for edge in edges}


def test_commit_of_the_api_page_keeps_incoming_edges(cluster, tenant):
    blocks = re.findall(r"^```json\n(.*?)^```", (REPOSITORY / "docs/api.md").read_text(), re.DOTALL | re.MULTILINE)
    commit = next(block for block in blocks if "delete_where" in block)
    tenant.put_schema()
    edges = [("review", "paper:12:0"), ("paper:12:0", "outdated"), ("paper:12:1", "outdated")]
    tenant.load(
        ({"id": f"paper:12:{index}", "paper": "paper:12"} for index in range(2)),
        edges=[{"source": source, "label": "cites", "target": target} for source, target in edges],
    )
    url = f"{cluster.urls[0]}/v1/tenants/{tenant.name}/commit"
    urllib.request.urlopen(url, commit.encode(), timeout=TIMEOUT_SECONDS).close()
    assert read_edges(tenant) == {("review", "paper:12:0"), ("paper:12:0", "paper:5")}
    assert list(read_rows(tenant)) == ["paper:12:0"]


def test_langchain_sample_replaces_a_source_and_keeps_incoming_edges(tenant):
    sample, store = {}, LanternVectorStore(tenant, DeterministicFakeEmbedding(size=2))
    exec(re.search(r"^```python\n(def replace_source.*?)^```", MANUAL, re.DOTALL | re.MULTILINE)[1], sample)
    for source in ("manual", "other"):
        sample["replace_source"](store, source, ["first", "second"])
    tenant.commit(Transaction().upsert_edge("other:0", "cites", "manual:0"))
    sample["replace_source"](store, "manual", ["new"])
    assert read_edges(tenant) == {("other:0", "manual:0")}
    texts = {row_id: fields["text"] for row_id, fields in read_rows(tenant).items()}
    assert texts == {"manual:0": "new", "other:0": "first", "other:1": "second"}


def test_recipe_for_a_bad_deploy_keeps_later_revocations_and_deletions(tenant):
    recipe = {}
    exec(re.search(r"^```python\n(.*?)^```", RECOVERY_GUIDE, re.DOTALL | re.MULTILINE)[1], recipe)
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    for name in ("revoked", "deleted", "edited"):
        tenant.commit(Transaction().upsert(name, {"document": name, "readers": ["everyone"], "draft": True}))
    good_time = datetime.now(UTC)
    time.sleep(0.01)

    bad_commit = Transaction("bad").patch_where({"draft": True}, {"document": "damaged"}).upsert("extra", {})
    tenant.commit(bad_commit)
    tenant.commit(Transaction().patch_where({"document": "revoked"}, {"readers": ["staff"]}))
    tenant.commit(Transaction().delete_where({"document": "deleted"}).upsert("new", {"document": "new"}))
    tenant.commit(Transaction("dependent").patch("extra", {"note": "Extra"}))
    tenant.put_schema({"text": {"title": {}}})
    tenant.commit(Transaction().patch("edited", {"title": "Edited"}))
    tenant.drop_field("draft")

    [(change, error)] = recipe["undo_changes"](tenant, good_time, lambda change: change.get("request_id") == "bad")
    assert (change["request_id"], error.code) == ("dependent", "precondition_failed")
    rows = tenant.query({"type": "scan", "select": ["*"]})["results"][0]["rows"]
    assert {row["id"]: row["fields"] for row in rows} == {
        "edited": {"document": "edited", "readers": ["everyone"], "title": "Edited"},
        "new": {"document": "new"},
        "revoked": {"document": "revoked", "readers": ["staff"]},
    }
    assert list(tenant.describe()["schema"]["text"]) == ["title"]


def start_bad_deploy(tenant, schema):
    """Returns a function that undoes the later changes at its argument's positions, and returns the failures."""
    recipe = {}
    exec(re.search(r"^```python\n(.*?)^```", RECOVERY_GUIDE, re.DOTALL | re.MULTILINE)[1], recipe)
    tenant.put_schema(schema)
    tenant.put_settings({"retention_seconds": 3600})
    tenant.commit(Transaction().upsert("account", {"balance": 500}))
    good_time = datetime.now(UTC)
    time.sleep(0.01)
    return lambda positions: recipe["undo_changes"](tenant, good_time, lambda change: change["position"] in positions)


def read_rows(tenant):
    return {row["id"]: row["fields"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]}


def test_recipe_for_a_bad_deploy_waits_for_indexing(tenant):
    schema = {"text": {"body": {"language": "english"}}}
    tenant.put_schema(schema)
    tenant.load({"id": index, "body": "Die Häuser"} for index in range(500))
    undo_positions = start_bad_deploy(tenant, schema)
    bad_position = tenant.commit(Transaction().upsert("bad", {}))["position"]
    tenant.put_schema({"text": {"body": {"language": "german"}}})
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while tenant.describe().get("indexing"):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    tenant.commit(Transaction().delete_where({"body": {"$match": "Haus"}}))

    assert undo_positions([bad_position]) == []
    assert list(read_rows(tenant)) == ["account"]


def test_recipe_for_a_bad_deploy_repeats_only_the_good_declarations(tenant):
    schema = {"vectors": {"v": {"dimensions": 2, "metric": "dot"}}, "text": {"body": {"language": "german"}}}
    undo_positions = start_bad_deploy(tenant, schema)
    bad_positions = [tenant.drop_field(name)["position"] for name in ("v", "body")]
    bad_positions.append(tenant.put_schema({"vectors": {"v": {"dimensions": 3}}, "text": {"body": {}}})["position"])
    tenant.put_schema({"text": {"title": {"language": "none"}}})
    tenant.commit(Transaction().upsert("good", {}))

    assert undo_positions(bad_positions) == []
    assert list(read_rows(tenant)) == ["account", "good"]
    description = tenant.describe()
    assert description["schema"] == {**schema, "text": {**schema["text"], "title": {"language": "none"}}}
    assert not description.get("indexing")


def test_recipe_for_a_bad_deploy_keeps_preconditions_and_returns_every_failure(tenant):
    undo_positions = start_bad_deploy(tenant, {})
    bad_position = tenant.commit(Transaction().delete("account"))["position"]
    tenant.commit(Transaction("create").require_version("account", None).upsert("account", {"balance": 0}))
    version = tenant.commit(Transaction().require_version("new", None).upsert("new", {"n": 1}))["position"]
    position = tenant.commit(Transaction().require_version("new", version).upsert("new", {"n": 2}))["position"]
    tenant.commit(Transaction("total").require_position(position).upsert("total", {"balance": 0}))
    restore_position = tenant.restore(position=position)["position"]
    tenant.commit(Transaction("large").upsert("large", {"padding": "x" * 2000}))
    tenant.commit(Transaction().upsert("last", {}))
    tenant.put_settings({"quotas": {"logical_bytes": 1000}})

    with pytest.raises(ValueError, match=f"position {restore_position} is a restore"):
        undo_positions([bad_position])
    failures = undo_positions([bad_position, restore_position])
    assert [change["request_id"] for change, _ in failures] == ["create", "total", "large"]
    assert read_rows(tenant) == {"account": {"balance": 500}, "last": {}, "new": {"n": 2}}


def test_recipe_for_a_bad_deploy_applies_no_commit_twice_in_a_second_run(tenant):
    undo_positions = start_bad_deploy(tenant, {})
    bad_positions = [tenant.commit(Transaction().upsert(name, {}))["position"] for name in ("first", "second")]
    last_position = tenant.commit(Transaction().patch("account", increment={"balance": 1}))["position"]
    assert undo_positions(bad_positions[:1]) == []
    first_run_positions = range(last_position + 1, tenant.describe()["position"] + 1)
    position = tenant.commit(Transaction().patch("account", increment={"balance": 10}))["position"]

    with pytest.raises(ValueError, match=f"position {last_position + 1} is a restore"):
        undo_positions(bad_positions)
    assert tenant.describe()["position"] == position
    assert undo_positions([*bad_positions, *first_run_positions]) == []
    assert read_rows(tenant) == {"account": {"balance": 511}}


@pytest.mark.parametrize("is_declaration_bad", [False, True])
def test_recipe_for_a_bad_deploy_repeats_a_patch_with_a_vector(tenant, is_declaration_bad):
    undo_positions = start_bad_deploy(tenant, {})
    position = tenant.put_schema({"vectors": {"point": {"dimensions": 2, "metric": "euclidean"}}})["position"]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while tenant.describe().get("indexing"):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    declaration_positions = range(position, tenant.describe()["position"] + 1)
    fields = {"point": np.array([1.5, 2.5], np.float32)}
    tenant.commit(Transaction().patch("new", fields, create=True).patch_where({"balance": 500}, fields))

    assert undo_positions(declaration_positions if is_declaration_bad else []) == []
    rows = tenant.query({"type": "scan", "select": ["point"]})["results"][0]["rows"]
    assert [row["fields"] for row in rows] == [{"point": [1.5, 2.5]}] * 2


def test_wheel_runs_the_python_samples(cluster, tmp_path):
    run_command(
        sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path, cwd=REPOSITORY / "clients/python"
    )
    [wheel] = tmp_path.glob("*.whl")
    run_command(sys.executable, "-m", "venv", "--without-pip", "environment", cwd=tmp_path)
    python = tmp_path / "environment/bin/python"
    install = [sys.executable, "-m", "pip", "--python", python, "install", "--quiet", "--no-compile"]
    install += ["--constraint", REPOSITORY / "scripts/requirements.txt"]
    run_command(*install, wheel, cwd=tmp_path)
    run_command(python, "-c", "import lantern_client; lantern_client.AsyncClient('http://127.0.0.1')", cwd=tmp_path)
    run_command(*install, f"{wheel}[langchain,llama-index]", cwd=tmp_path)
    source, expected_lines = extract_samples("python")
    (tmp_path / "samples.py").write_text(source)
    output = run_command(python, "samples.py", cwd=tmp_path, LANTERN_URL=",".join(cluster.urls))
    assert output.splitlines() == expected_lines


def test_npm_package_runs_the_typescript_samples(cluster, tmp_path):
    run_command("npm", "pack", "--silent", "--pack-destination", tmp_path, cwd=REPOSITORY / "clients/typescript")
    [archive] = tmp_path.glob("*.tgz")
    (tmp_path / "package.json").write_text(json.dumps({"type": "module"}))
    run_command("npm", "install", "--no-audit", "--no-fund", archive, cwd=tmp_path)
    source, expected_lines = extract_samples("ts")
    (tmp_path / "samples.ts").write_text(source)
    flags = ["--module", "nodenext", "--target", "es2022", "--types", "node"]
    flags += ["--typeRoots", REPOSITORY / "node_modules/@types"]
    run_command(REPOSITORY / "node_modules/.bin/tsc", *flags, "samples.ts", cwd=tmp_path)
    output = run_command("node", "samples.js", cwd=tmp_path, LANTERN_URL=",".join(cluster.urls))
    assert output.splitlines() == expected_lines


def test_both_packages_install_from_a_git_url(tmp_path):
    url = f"git+{REPOSITORY.as_uri()}"
    install = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--no-build-isolation", "--target=."]
    run_command(*install, f"{url}#subdirectory=clients/python", cwd=tmp_path)
    assert (tmp_path / "lantern_client/py.typed").exists()
    (tmp_path / "package.json").write_text(json.dumps({"type": "module"}))
    run_command("npm", "install", "--no-audit", "--no-fund", url, cwd=tmp_path)
    (tmp_path / "main.js").write_text('import { Client } from "lantern-client"; console.log(Client.name);')
    assert run_command("node", "main.js", cwd=tmp_path) == "Client\n"
    assert (tmp_path / "node_modules/lantern-client/clients/typescript/dist/index.d.ts").exists()
