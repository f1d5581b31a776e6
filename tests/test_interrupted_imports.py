"""Imports that follow an interrupted one, or whose tenant changes while they run."""

import contextlib
import json
import os
import shutil
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from commit_proxy import start_commit_proxy
from lantern_client import Transaction
from local_cluster import EXECUTABLE

BATCH_SIZE = 4000
ROW_COUNT = 4 * BATCH_SIZE


class Importer:
    def __init__(self, proxy, tenant, directory):
        self.proxy, self.tenant, self.directory = proxy, tenant, directory

    def write_rows(self, name, revision):
        rows = ({"id": index, "revision": revision, "v": [1, index]} for index in range(ROW_COUNT))
        (self.directory / name).write_text("\n".join(map(json.dumps, rows)))

    def run_import(self, *arguments, url=None):
        """Raises `RuntimeError` with the standard error if the exit status is not 0."""
        command = [EXECUTABLE, "import", "--url", url or self.proxy.url, "--tenant", self.tenant.name, *arguments]
        options = {"cwd": self.directory, "env": {"XDG_STATE_HOME": self.directory}}
        with (self.directory / "rows.jsonl").open() as file:
            result = subprocess.run(command, stdin=file, capture_output=True, text=True, **options)
        if result.returncode:
            raise RuntimeError(result.stderr)

    def interrupt_import(self, *arguments):
        """Runs an import whose second batch stays in the proxy."""
        self.proxy.is_delayed = lambda body: b'"id":"%d"' % BATCH_SIZE in body
        with pytest.raises(RuntimeError, match="run the same command again"):
            self.run_import(*arguments)
        self.proxy.is_delayed = lambda body: False

    def read_first_version(self):
        """Returns the version of a row of the first batch, which changes if that batch is applied again."""
        return self.tenant.query({"type": "get", "ids": ["0"]}, linearizable=True)["results"][0]["rows"][0]["version"]

    def count_rows(self, **conditions):
        return self.tenant.query({"type": "count", "filter": conditions}, linearizable=True)["results"][0]["count"]


@pytest.fixture
def importer(cluster, tenant, tmp_path):
    tenant.put_schema()
    tenant.put_settings({"retention_seconds": 3600})
    with start_commit_proxy(cluster.urls[0]) as proxy:
        importer = Importer(proxy, tenant, tmp_path)
        importer.write_rows("rows.jsonl", revision=1)
        yield importer


REMOVALS = {
    "restore": lambda tenant, position: tenant.restore(position=position),
    "drop_field": lambda tenant, position: tenant.drop_field("revision"),
    "delete": lambda tenant, position: tenant.commit(Transaction().delete("0")),
    "undelete": lambda tenant, position: (tenant.delete(), tenant.restore(position=position)),
}


@pytest.mark.parametrize("removal", REMOVALS)
def test_import_is_not_resumed_after_a_removal_of_data(importer, tenant, removal):
    position = tenant.describe()["position"]
    importer.interrupt_import("rows.jsonl")
    # Every batch has committed now, so a resumed import would send none.
    importer.proxy.deliver_commits()
    REMOVALS[removal](tenant, position)
    for _ in range(2):
        with pytest.raises(RuntimeError, match=r"cannot be resumed.*--restart"):
            importer.run_import("rows.jsonl")
    importer.run_import("--restart", "rows.jsonl")
    assert importer.count_rows(revision=1) == ROW_COUNT


@pytest.mark.parametrize("purge", [False, True])
def test_import_starts_from_the_first_record_in_a_recreated_tenant(importer, tenant, purge):
    importer.interrupt_import("rows.jsonl")
    tenant.delete(purge=purge)
    importer.run_import("rows.jsonl")
    assert importer.count_rows(revision=1) == ROW_COUNT


def test_import_that_a_rollback_has_stopped_is_not_resumed(importer, tenant):
    position = tenant.describe()["position"]

    def roll_back_tenant():
        importer.proxy.after_commit = lambda: None
        tenant.restore(position=position)

    importer.proxy.after_commit = roll_back_tenant
    with pytest.raises(RuntimeError, match="schema_conflict"):
        importer.run_import("--concurrency=1", "rows.jsonl")
    with pytest.raises(RuntimeError, match=r"cannot be resumed.*--restart"):
        importer.run_import("--concurrency=1", "rows.jsonl")
    importer.run_import("--restart", "rows.jsonl")
    assert importer.count_rows(revision=1) == ROW_COUNT


def test_running_import_does_not_continue_in_a_recreated_tenant(importer, tenant):
    importer.proxy.recreate_tenant_after_commit(tenant)
    with pytest.raises(RuntimeError, match="tenant_not_found"):
        importer.run_import("--concurrency=1", "rows.jsonl")
    assert importer.count_rows(revision=1) == 0


@pytest.mark.parametrize("path", ["rows.jsonl", "-"])
def test_unrelated_schema_and_settings_changes_repeat_no_commit(importer, tenant, path):
    importer.interrupt_import("--concurrency=1", path)
    first_version = importer.read_first_version()
    tenant.put_schema({"text": {"summary": {}}})
    tenant.put_settings({"retention_seconds": 7200})
    importer.run_import(path)
    assert (importer.count_rows(revision=1), importer.read_first_version()) == (ROW_COUNT, first_version)


def test_resumed_import_keeps_a_later_patch(importer, tenant):
    importer.interrupt_import("--concurrency=1", "rows.jsonl")
    tenant.commit(Transaction().patch("0", {"revision": 2}))
    importer.run_import("rows.jsonl")
    assert (importer.count_rows(revision=1), importer.count_rows(revision=2)) == (ROW_COUNT - 1, 1)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_import_is_resumed_only_with_all_its_edges(importer, tenant, is_deleted):
    edges = ({"source": index % 90, "label": "cites", "target": index // 90} for index in range(2 * BATCH_SIZE))
    (importer.directory / "edges.jsonl").write_text("\n".join(map(json.dumps, edges)))
    arguments = "--concurrency=1", "edges.jsonl", "rows.jsonl"
    importer.interrupt_import(*arguments)
    if is_deleted:
        tenant.commit(Transaction().delete_edges(source="5", target="80"))
    with pytest.raises(RuntimeError, match=r"deleted.*--restart") if is_deleted else contextlib.nullcontext():
        importer.run_import(*arguments)


def test_resumption_reads_each_edge_once(importer, tenant):
    """Each batch has all sources and all targets, but a tenth of the edges."""
    pairs = ((source, (source + offset) % 200) for offset in range(200) for source in range(200))
    edges = ({"source": source, "label": "cites", "target": target} for source, target in pairs)
    (importer.directory / "edges.jsonl").write_text("\n".join(map(json.dumps, edges)))
    arguments = "--concurrency=1", "edges.jsonl", "rows.jsonl"
    importer.interrupt_import(*arguments)
    forward_request, edge_counts = importer.proxy.forward_request, []

    def count_edges(*request):
        status, body = forward_request(*request)
        edge_counts.append(body.count(b'"cites"'))
        return status, body

    importer.proxy.forward_request = count_edges
    importer.run_import(*arguments)
    assert sum(edge_counts) == tenant.get_usage()["edge_count"] == 40_000


def test_import_is_not_resumed_if_a_schema_change_alters_its_batches(importer, tenant):
    with (importer.directory / "rows.jsonl").open("a") as file:
        file.write('\n{"id": "last", "w": [1, 2]}')
    importer.interrupt_import("--concurrency=1", "rows.jsonl")
    tenant.put_schema({"vectors": {"w": {"dimensions": 2}}})
    with pytest.raises(RuntimeError, match=r"schema has changed.*--restart"):
        importer.run_import("rows.jsonl")


@pytest.mark.parametrize("concurrency", [1, 2, 64])
@pytest.mark.parametrize(("first_path", "second_path"), [("rows.jsonl",) * 2, ("rows.jsonl", "-"), ("-", "-")])
def test_late_commit_does_not_overwrite_the_next_import(cluster, importer, first_path, second_path, concurrency):
    importer.interrupt_import(f"--concurrency={concurrency}", first_path)
    importer.write_rows("rows.jsonl", revision=20)
    importer.run_import(second_path, url=cluster.urls[1])
    importer.proxy.deliver_commits()
    assert importer.count_rows(revision=20) == ROW_COUNT


def test_changed_file_of_the_same_size_and_time_is_a_new_import(importer):
    path = importer.directory / "rows.jsonl"
    status = path.stat()
    importer.interrupt_import("rows.jsonl")
    importer.write_rows("rows.jsonl", revision=2)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    importer.run_import("rows.jsonl")
    assert importer.count_rows(revision=2) == ROW_COUNT


def test_batch_that_a_read_error_has_shortened_is_not_skipped(importer):
    importer.run_import("rows.jsonl")
    path = importer.directory / "rows.parquet"
    table = pa.table({"id": range(ROW_COUNT), "revision": [2] * ROW_COUNT})
    pq.write_table(table, path, row_group_size=ROW_COUNT - BATCH_SIZE // 2)
    content, status = path.read_bytes(), path.stat()
    last_group_offset = pq.read_metadata(path).row_group(1).column(0).dictionary_page_offset

    def truncate_file_and_delay_last_batch(body):
        os.truncate(path, last_group_offset)
        return b'"id":"%d"' % (ROW_COUNT - BATCH_SIZE) in body

    importer.proxy.is_delayed = truncate_file_and_delay_last_batch
    # On one core, the reader is less than one batch ahead of the two that wait for the first commit.
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    try:
        with pytest.raises(RuntimeError, match="run the same command again"):
            importer.run_import("--concurrency=1", "rows.parquet")
    finally:
        os.sched_setaffinity(0, cores)
    importer.proxy.is_delayed = lambda body: False
    importer.proxy.deliver_commits()
    assert ROW_COUNT - BATCH_SIZE < importer.count_rows(revision=2) < ROW_COUNT
    path.write_bytes(content)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    importer.run_import("rows.parquet")
    assert importer.count_rows(revision=2) == ROW_COUNT


def test_late_commit_has_no_effect_after_a_restart(importer, tenant):
    importer.interrupt_import("rows.jsonl")
    importer.run_import("--restart", "rows.jsonl")
    tenant.commit(Transaction().delete(str(BATCH_SIZE)))
    importer.proxy.deliver_commits()
    assert importer.count_rows(revision=1) == ROW_COUNT - 1


@pytest.mark.parametrize("path", ["rows.jsonl", "-"])
def test_import_is_not_resumed_after_a_later_import(importer, path):
    importer.interrupt_import("--concurrency=1", path)
    importer.write_rows("other.jsonl", revision=2)
    importer.run_import("other.jsonl")
    importer.proxy.deliver_commits()
    for _ in range(2):
        with pytest.raises(RuntimeError, match=r"a later import.*--restart"):
            importer.run_import(path)
    assert importer.count_rows(revision=2) == ROW_COUNT
    importer.run_import("--restart", path)
    assert importer.count_rows(revision=1) == ROW_COUNT


def test_import_is_resumed_after_other_imports_have_aborted_its_commits(importer, tenant):
    importer.write_rows("other.jsonl", revision=2)
    importer.interrupt_import("--concurrency=1", "other.jsonl")
    for _ in range(2):
        importer.interrupt_import("--concurrency=1", "rows.jsonl")
        # This run aborts the outstanding commit of rows.jsonl before it is refused.
        with pytest.raises(RuntimeError, match="a later import"):
            importer.run_import("other.jsonl")
        importer.proxy.deliver_commits()
        assert importer.count_rows(revision=1) == BATCH_SIZE
    first_version = importer.read_first_version()
    importer.run_import("--concurrency=1", "rows.jsonl")
    assert (importer.count_rows(revision=1), importer.read_first_version()) == (ROW_COUNT, first_version)


def test_import_into_another_database_leaves_the_interrupted_one_resumable(importer, tenant, private_cluster):
    importer.interrupt_import("rows.jsonl")
    first_version = importer.read_first_version()
    importer.run_import("rows.jsonl", url=private_cluster.urls[0])
    importer.run_import("rows.jsonl")
    assert (importer.count_rows(revision=1), importer.read_first_version()) == (ROW_COUNT, first_version)


def test_second_process_with_the_same_files_is_refused(importer):
    errors = []

    def run_second_import(body):
        importer.proxy.is_delayed = lambda body: False
        try:
            importer.run_import("--restart", "rows.jsonl")
        except RuntimeError as error:
            errors.append(str(error))
        return False

    importer.proxy.is_delayed = run_second_import
    importer.run_import("--concurrency=1", "rows.jsonl")
    assert ["another process" in error for error in errors] == [True]
    assert importer.count_rows(revision=1) == ROW_COUNT


def test_import_of_the_same_standard_input_is_resumed(importer, tenant):
    importer.interrupt_import("-")
    first_version = importer.read_first_version()
    importer.run_import("-")
    assert (importer.count_rows(revision=1), importer.read_first_version()) == (ROW_COUNT, first_version)


def test_import_is_resumed_after_an_import_of_other_ids(importer, tenant):
    importer.interrupt_import("--concurrency=1", "rows.jsonl")
    (importer.directory / "other.jsonl").write_text('{"id": "other", "revision": 2}')
    importer.run_import("other.jsonl")
    first_version = importer.read_first_version()
    importer.run_import("rows.jsonl")
    assert (importer.count_rows(revision=1), importer.count_rows(revision=2)) == (ROW_COUNT, 1)
    assert importer.read_first_version() == first_version


@pytest.mark.parametrize("label", ["cites", "other"])
def test_only_an_edge_that_another_import_overwrote_blocks_the_resumption(importer, label):
    # The import overwrites its own row and edge in its second batch.
    edge = {"source": "a", "label": "cites", "target": "b"}
    for name, weight in [("first.jsonl", 1), ("second.jsonl", 0.1)]:
        (importer.directory / name).write_text(json.dumps([{"id": "a"}, {**edge, "weight": weight}]))
    arguments = "--concurrency=1", "first.jsonl", "second.jsonl", "rows.jsonl"
    importer.interrupt_import(*arguments)
    (importer.directory / "other.jsonl").write_text(json.dumps({**edge, "label": label, "weight": 1}))
    importer.run_import("other.jsonl")
    with pytest.raises(RuntimeError, match="a later import") if label == "cites" else contextlib.nullcontext():
        importer.run_import(*arguments)


def test_resumed_import_supersedes_one_that_was_interrupted_with_it(importer):
    # Only the last batch of this file overwrites the first batch of rows.jsonl.
    rows = ({"id": index, "revision": 2} for index in reversed(range(ROW_COUNT)))
    (importer.directory / "other.jsonl").write_text("\n".join(map(json.dumps, rows)))

    def interrupt_concurrent_import():
        importer.proxy.after_commit, is_delayed = lambda: None, importer.proxy.is_delayed
        importer.interrupt_import("--concurrency=1", "rows.jsonl")
        importer.proxy.is_delayed = is_delayed

    importer.proxy.after_commit = interrupt_concurrent_import
    importer.interrupt_import("--concurrency=1", "other.jsonl")
    assert importer.count_rows(revision=1) == BATCH_SIZE
    importer.run_import("other.jsonl")
    with pytest.raises(RuntimeError, match=r"a later import.*--restart"):
        importer.run_import("rows.jsonl")


def test_import_is_not_resumed_after_a_resumed_one_has_overwritten_its_rows(importer):
    importer.interrupt_import("--concurrency=1", "rows.jsonl")
    for name, row_id in [("first.jsonl", ROW_COUNT - 1), ("second.jsonl", BATCH_SIZE)]:
        (importer.directory / name).write_text(json.dumps({"id": row_id, "revision": 2}))
    importer.interrupt_import("--concurrency=1", "first.jsonl", "second.jsonl")
    importer.run_import("rows.jsonl")
    with pytest.raises(RuntimeError, match="a later import"):
        importer.run_import("first.jsonl", "second.jsonl")


def test_import_follows_an_interrupted_one_under_a_low_commit_quota(importer, tenant):
    importer.interrupt_import("--concurrency=64", "rows.jsonl")
    (importer.directory / "other.jsonl").write_text('{"id": "other", "revision": 2}')
    tenant.put_settings({"quotas": {"commits_per_second": 1}})
    importer.run_import("--concurrency=1", "other.jsonl")
    assert importer.count_rows(revision=2) == 1


def test_late_commit_does_not_overwrite_an_import_without_the_state_directory(importer):
    importer.interrupt_import("rows.jsonl")
    shutil.rmtree(importer.directory / "lantern")
    importer.write_rows("rows.jsonl", revision=2)
    importer.run_import("rows.jsonl")
    importer.proxy.deliver_commits()
    assert importer.count_rows(revision=2) == ROW_COUNT


@pytest.mark.parametrize("load_count", [1, 100])
def test_import_completes_although_other_loads_overtake_its_commits(importer, tenant, load_count):
    remaining_ids = list(range(load_count))

    def run_other_load():
        with contextlib.suppress(IndexError):
            tenant.load([{"id": f"other-{remaining_ids.pop()}"}])

    with importer.proxy.overtake_commits(run_other_load) as bodies:
        importer.run_import("rows.jsonl")
    assert importer.count_rows(revision=1) == ROW_COUNT
    assert sum(body.count(b'"upsert"') for body in bodies) == ROW_COUNT


def test_import_is_resumed_with_a_query_quota_of_zero(importer, tenant):
    importer.interrupt_import("rows.jsonl")
    tenant.put_settings({"quotas": {"queries_per_second": 0}})
    tenant.commit(Transaction().patch("7", {"revision": 2}))
    importer.run_import("--timeout=5s", "rows.jsonl")
    tenant.put_settings({"quotas": {"queries_per_second": None}})
    assert (importer.count_rows(revision=1), importer.count_rows(revision=2)) == (ROW_COUNT - 1, 1)


@pytest.mark.parametrize("deleted_kind", [None, "row", "edge"])
def test_resumption_detects_a_deletion_with_a_query_quota_of_zero(importer, tenant, deleted_kind):
    tenant.put_settings({"quotas": {"queries_per_second": 0}})
    (importer.directory / "edges.jsonl").write_text('{"source": "a", "label": "cites", "target": "b"}')
    arguments = "--concurrency=1", "edges.jsonl", "rows.jsonl"
    for _ in range(2):
        importer.interrupt_import(*arguments)
    importer.proxy.deliver_commits()
    if deleted_kind is None:
        importer.run_import(*arguments)
        assert tenant.describe()["row_count"] == ROW_COUNT
        return
    transaction, cause = {
        "row": (Transaction().patch("7", {"revision": 2}).delete(str(BATCH_SIZE - 1)), "deleted"),
        "edge": (Transaction().delete_edges(source="a"), "may have changed its edges"),
    }[deleted_kind]
    tenant.commit(transaction)
    with pytest.raises(RuntimeError, match=rf"{cause}.*--restart"):
        importer.run_import(*arguments)


def test_import_of_edges_needs_a_restart_beside_another_writer_without_queries(importer, tenant):
    tenant.put_settings({"quotas": {"queries_per_second": 0}})
    (importer.directory / "edges.jsonl").write_text('{"source": "a", "label": "cites", "target": "b"}')
    importer.interrupt_import("--concurrency=1", "edges.jsonl", "rows.jsonl")
    tenant.commit(Transaction().upsert("other", {}))
    with pytest.raises(RuntimeError, match=r"may have changed its edges.*--restart"):
        importer.run_import("edges.jsonl", "rows.jsonl")
    importer.run_import("--restart", "edges.jsonl", "rows.jsonl")
    assert tenant.describe()["row_count"] == 1 + ROW_COUNT
