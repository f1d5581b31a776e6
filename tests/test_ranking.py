"""The order that `boost`, `limit_per` and `diversify` give to extreme scores and to patched rows."""

import pytest

from lantern_client import Transaction

DECAY = {"field": "year", "origin": 2025, "half_life": 1}


def declare_vectors(tenant, metric):
    vectors = {"embedding": {"dimensions": 2, "metric": metric}}
    tenant.put_schema({"vectors": vectors, "text": {"body": {"language": "none"}}})


def search_ids(tenant, **keys):
    reply = tenant.query({"type": "search", "select": [], **keys}, timeout_ms=60_000)
    return [row["id"] for row in reply["results"][0]["rows"]]


@pytest.mark.parametrize("metric", ["cosine", "dot", "euclidean"])
def test_undated_rows_come_last_at_any_distance(tenant, metric):
    declare_vectors(tenant, metric)
    tenant.load(
        [
            {"id": "a-undated-far", "embedding": [0, 1]},
            {"id": "b-undated-equal", "embedding": [1, 0]},
            {"id": "c-old-equal", "embedding": [1, 0], "year": 2015},
            {"id": "d-new-equal", "embedding": [1, 0], "year": 2024},
            {"id": "e-ancient-opposite", "embedding": [-9, 0], "year": 2025 - 959},
        ]
    )
    expected = ["d-new-equal", "c-old-equal", "e-ancient-opposite", "b-undated-equal", "a-undated-far"]
    for limit in range(1, 6):
        vector = {"field": "embedding", "value": [1, 0]}
        assert search_ids(tenant, vector=vector, boost=DECAY, limit=limit) == expected[:limit]


def test_undated_row_follows_a_weak_text_match_near_the_last_half_life(tenant):
    declare_vectors(tenant, "cosine")
    tenant.load([{"id": "undated", "body": "wing flap"}, {"id": "ancient", "body": "wing", "year": 2025 - 959.9}])
    assert search_ids(tenant, text={"field": "body", "query": "wing flap"}, boost=DECAY) == ["ancient", "undated"]


@pytest.mark.parametrize("outlier_fields", [{}, {"year": 1900}])
def test_one_old_or_undated_row_leaves_diversify_its_relevance(tenant, outlier_fields):
    declare_vectors(tenant, "euclidean")
    vectors = {"best": [10, 0.5], "second": [10, 1], "third": [10, 2], "opposite": [-10, 0]}
    rows = [{"id": row_id, "embedding": vector, "year": 2024} for row_id, vector in vectors.items()]
    tenant.load([*rows, {"id": "outlier", "embedding": [0, 10], **outlier_fields}])
    search = {"vector": {"field": "embedding", "value": [10, 0]}, "boost": DECAY, "limit": 3}
    assert search_ids(tenant, **search, diversify={"field": "embedding", "lambda": 0.99}) == ["best", "second", "third"]
    assert search_ids(tenant, **search, diversify={"field": "embedding", "lambda": 0.5})[1] == "opposite"


def test_hybrid_limit_per_does_not_change_when_a_bulk_patch_is_compacted(tenant):
    declare_vectors(tenant, "euclidean")
    # One paper has the 14,000 nearest vectors and the 11,000 best texts.
    rows = [
        {"id": f"book:{index:05}", "paper": "draft", "embedding": [index, 0], "body": "wing" if index < 11_000 else ""}
        for index in range(14_000)
    ]
    rows += [{"id": f"vector:{index}", "paper": f"v{index}", "embedding": [20_000 + index, 0]} for index in range(10)]
    rows += [{"id": f"text:{index}", "paper": f"t{index}", "body": "wing tail"} for index in range(10)]
    tenant.load(rows)
    tenant.checkpoint()
    tenant.commit(Transaction().patch_where({"paper": "draft"}, {"paper": "book"}, max_rows=14_000))
    search = {
        "text": {"field": "body", "query": "wing"},
        "vector": {"field": "embedding", "value": [0, 0], "exact": True},
        "limit_per": {"field": "paper", "limit": 1},
        "limit": 5,
    }
    for _ in range(2):
        assert search_ids(tenant, **search) == ["book:00000", "text:0", "vector:0", "text:1", "vector:1"]
        tenant.compact()


def test_limit_per_reads_few_rows_after_a_bulk_patch_of_its_field(tenant):
    declare_vectors(tenant, "euclidean")
    transaction = Transaction()
    for index in range(8000):
        transaction.upsert(str(index), {"embedding": [index, 0], "group": index % 5, "access": index % 4})
    tenant.commit(transaction)
    tenant.checkpoint()

    def count_read_rows():
        vector, cap = {"field": "embedding", "value": [0, 0]}, {"field": "access", "limit": 1}
        reply = tenant.query({"type": "search", "vector": vector, "limit_per": cap}, explain=True)
        assert [row["id"] for row in reply["results"][0]["rows"]] == ["0", "1", "2", "3"]
        return reply["explain"]["counts"]["rows_read"]

    assert count_read_rows() < 400
    tenant.commit(Transaction().patch_where({"group": 4}, {"access": 0}, max_rows=8000))
    assert count_read_rows() < 400
