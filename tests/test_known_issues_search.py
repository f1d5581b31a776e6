"""Open bugs of searches. Each test asserts the promised behavior, and is expected to fail."""

import pytest

from lantern_client import Transaction


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it reads every patched row")
def test_limit_per_reads_few_rows_after_a_bulk_patch_of_its_field(tenant):
    tenant.put_schema({"vectors": {"embedding": {"dimensions": 2, "metric": "euclidean"}}})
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
    if (row_count := count_read_rows()) >= 400:
        pytest.fail(f"the search has read {row_count} rows")
