"""The resident memory of a node process."""

import random
import re
import sys
from pathlib import Path

import pytest

from lantern_client import Client, Transaction
from local_cluster import TIMEOUT_SECONDS, start_cluster

MEMORY_LIMIT_MIB = 128
MAX_RESIDENT_RATIO = 1.15


@pytest.mark.skipif(sys.platform != "linux", reason="the test reads /proc")
def test_merge_stays_within_the_smallest_memory_limit(tmp_path: Path) -> None:
    generator = random.Random(1)
    with (
        start_cluster(tmp_path / "cluster", 1, [f"--memory-limit={MEMORY_LIMIT_MIB}MiB"]) as cluster,
        Client(cluster.urls, timeout=TIMEOUT_SECONDS) as client,
    ):
        tenant = client.get_tenant("notes")
        tenant.put_schema({"text": {"body": {"language": "english"}}})
        for batch_index in range(400):
            transaction = Transaction()
            for row_index in range(20):
                fields = {"body": generator.randbytes(2000).hex(" ", 4), "padding": generator.randbytes(12_000).hex()}
                transaction.upsert(f"{batch_index}-{row_index}", fields)
            tenant.commit(transaction)
        # Reads fill the memory cache, and slow uploads fill the merge's buffers.
        for batch_index in range(400):
            tenant.query({"type": "get", "ids": [f"{batch_index}-{row_index}" for row_index in range(20)]})
        cluster.set_bucket_profile(name="standard")
        tenant.compact()
        status = Path(f"/proc/{cluster.pids[cluster.urls[0]]}/status").read_text()
    peak_mib = max(map(int, re.findall(r"Vm(?:HWM|RSS):\s+(\d+) kB", status))) / 1024
    assert peak_mib <= MAX_RESIDENT_RATIO * MEMORY_LIMIT_MIB
