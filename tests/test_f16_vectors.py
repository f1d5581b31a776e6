"""Vectors of the type f16 on real processes, with NumPy's rounding as the reference."""

import json

import numpy as np
import pytest

from lantern_client import Client, Transaction
from local_cluster import TIMEOUT_SECONDS, run_lantern

FIELD = {"dimensions": 9, "metric": "euclidean", "type": "f16"}
SCHEMA = {"vectors": {"point": FIELD}}
VECTORS = (np.random.default_rng(1).standard_normal((40, 9)) * np.logspace(-8, 4, 9)).astype(np.float32)
ROWS = [{"id": f"{index:02}", "point": vector.tolist()} for index, vector in enumerate(VECTORS)]
ROUNDED_VECTORS = VECTORS.astype(np.float16).astype(np.float64)


def assert_rounded_rows(tenant):
    assert tenant.describe()["schema"]["vectors"] == SCHEMA["vectors"]
    scan = {"type": "scan", "select": ["*"], "limit": 100}
    search = {"type": "search", "vector": {"field": "point", "value": ROWS[0]["point"]}, "limit": 100}
    scan_result, search_result = tenant.query(scan, search)["results"]
    assert [row["fields"]["point"] for row in scan_result["rows"]] == ROUNDED_VECTORS.tolist()
    expected_distances = sorted(np.linalg.norm(ROUNDED_VECTORS - VECTORS[0], axis=1))
    assert [row["distance"] for row in search_result["rows"]] == pytest.approx(expected_distances, rel=1e-6)


def test_type_and_rounded_values_survive_takeovers_restores_and_copies(private_cluster):
    with Client(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("points")
        tenant.put_schema()
        tenant.put_settings({"retention_seconds": 3600})
        tenant.put_schema(SCHEMA)
        tenant.load(ROWS[:20])
        tenant.checkpoint()
        tenant.load(ROWS[20:])
        description = tenant.describe()
        private_cluster.kill_node(next(url for url in private_cluster.urls if url.endswith(description["owner"])))
        assert_rounded_rows(tenant)

        tenant.drop_field("point")
        tenant.put_schema({"vectors": {"point": {"dimensions": 9}}})
        tenant.commit(Transaction().upsert("00", {"point": ROWS[1]["point"]}))
        tenant.compact()
        changes = tenant.get_changes(tenant.get_history()["earliest_position"])["changes"]
        operations = [operation for change in changes for operation in change["operations"]]
        assert operations[0]["schema"]["vectors"] == SCHEMA["vectors"]
        assert operations[1]["fields"]["point"] == ROUNDED_VECTORS[0].tolist()
        tenant.copy("copy", position=description["position"])
        tenant.restore(position=description["position"])
        for restored_tenant in (tenant, client.get_tenant("copy")):
            assert_rounded_rows(restored_tenant)
            restored_tenant.compact()
            assert_rounded_rows(restored_tenant)


@pytest.mark.parametrize("file_name", ["export.jsonl", "export.parquet"])
def test_import_declares_the_type_and_an_export_keeps_it(cluster, run_command, tenant, tmp_path, file_name):
    (tmp_path / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in ROWS))
    for flag in ("--vector=point:9:euclidean:f16", "--vector=point:9"):
        run_command("import", flag, "rows.jsonl")
        assert_rounded_rows(tenant)
    run_command("export", file_name)
    name = f"{tenant.name}-imported"
    run_lantern("import", "--url", cluster.urls[0], "--tenant", name, tmp_path / file_name)
    with Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        assert_rounded_rows(client.get_tenant(name))
