"""The bulk loader."""

import time

import pandas as pd
import pyarrow as pa
import pytest

from lantern_client import AsyncClient, LoadError, LoadProgress
from local_cluster import TIMEOUT_SECONDS

SCHEMA = {"vectors": {"embedding": {"dimensions": 2, "metric": "dot"}}}
TABLE = pa.table(
    {
        "id": [1, 2],
        "embedding": pa.array([[0.5, 1], None], pa.list_(pa.float32())),
        "scores": [[0.25], []],
        "page": [{"box": [1.5]}, None],
        "groups": [["staff"], ["a", "b"]],
        "year": [None, 1999],
    }
)


def read_rows(tenant):
    pages = tenant.query_pages({"type": "scan", "select": ["*"]})
    return {row["id"]: row["fields"] for page in pages for row in page["rows"]}


@pytest.mark.parametrize(
    "source",
    [TABLE, TABLE.to_reader(), TABLE.to_pandas(), TABLE.to_pandas(types_mapper=pd.ArrowDtype).set_index("id")],
    ids=["table", "reader", "data_frame", "indexed_data_frame"],
)
def test_tables_keep_their_values(tenant, source):
    tenant.put_schema(SCHEMA)
    edges = pd.DataFrame({"source": [1], "label": ["cites"], "target": [2], "weight": [0.5]})
    assert tenant.load(source, edges=edges) == LoadProgress(2, 1)
    assert read_rows(tenant) == {
        "1": {"embedding": [0.5, 1], "scores": [0.25], "page": {"box": [1.5]}, "groups": ["staff"]},
        "2": {"scores": [], "groups": ["a", "b"], "year": 1999},
    }
    expected_edge = {"source": "1", "label": "cites", "target": "2", "fields": {"weight": 0.5}}
    assert tenant.query({"type": "edges"})["results"][0]["edges"] == [expected_edge]


def test_last_record_of_an_id_wins_although_an_earlier_batch_is_slow(tenant):
    tenant.put_schema()
    commit = tenant.commit

    def delay_first_batch(transaction):
        if b'"index":0}' in transaction.encode():
            time.sleep(1)
        return commit(transaction)

    tenant.commit = delay_first_batch
    tenant.load(({"key": index % 10_000, "index": index} for index in range(10_001)), id_field="key")
    assert read_rows(tenant)["0"] == {"index": 10_000}


@pytest.mark.parametrize(
    ("bad_row", "expected_message"),
    [({"id": 1.5}, "row at index 25000"), ({"id": "x", "embedding": [1]}, "embedding.*row 'x'")],
)
def test_error_names_its_cause_and_the_saved_prefix(tenant, bad_row, expected_message):
    tenant.put_schema(SCHEMA)
    rows = [{"id": index} for index in range(25_000)]
    with pytest.raises(LoadError, match=expected_message) as failure:
        tenant.load([*rows, bad_row], concurrency=1)
    assert failure.value.progress.row_count >= 10_000
    tenant.load(rows[failure.value.progress.row_count :])
    assert tenant.describe()["row_count"] == 25_000


async def test_load_survives_the_death_of_the_owner(private_cluster):
    async with AsyncClient(private_cluster.urls, timeout=TIMEOUT_SECONDS) as client:
        tenant = client.get_tenant("t")
        owner, row_counts = (await tenant.put_schema(SCHEMA))["owner"], []

        def record_progress(progress):
            if not row_counts:
                private_cluster.kill_node(owner)
            row_counts.append(progress.row_count)

        rows = ({"id": index, "embedding": [index, 1], "text": "x" * 10_000} for index in range(1000))
        await tenant.load(rows, concurrency=2, on_progress=record_progress)
        assert len(row_counts) > 2 and row_counts == sorted(row_counts)
        assert row_counts[-1] == (await tenant.describe())["row_count"] == 1000
