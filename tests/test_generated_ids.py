"""`--generate-ids` for files that the release of format 3 has imported."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from lantern_client import Transaction

# The arguments of an import, and the ids that the release generated.
RELEASED_IDS = {
    "events": ["406565404416a69d5b4ebad300795b67", "f710cf8bbf52a0b21e4e26c781511ece"],
    "--text body notes.csv": ["74e80c7d9ff6dbd78f3a2ab3183d23b4"],
    "points.parquet": ["f3c47332235c709f39706cbd82421ec5"],
}


@pytest.mark.parametrize("stored_count", [1, 2])
@pytest.mark.parametrize("arguments", RELEASED_IDS)
def test_generated_ids_equal_the_released_ones(run_command, tenant, tmp_path, arguments, stored_count):
    for month in ("09", "10"):
        (tmp_path / f"events/month={month}").mkdir(parents=True)
        (tmp_path / f"events/month={month}/part.jsonl").write_text('{"count": 1}\n')
    (tmp_path / "notes.csv").write_text("Title,Body\na,b\n")
    pq.write_table(pa.table({"point": [[0.1, 0.2]]}), tmp_path / "points.parquet")
    stored_ids = RELEASED_IDS[arguments][:stored_count]
    tenant.put_schema()
    for row_id in stored_ids:
        tenant.commit(Transaction().upsert(row_id, {}))
    for _ in range(2):
        run_command("import", "--generate-ids", *arguments.split())
        rows = [json.loads(line) for line in run_command("export").splitlines()[1:-1]]
        assert len(rows) == len(RELEASED_IDS[arguments])
        assert {row["id"] for row in rows if row["fields"]} >= set(stored_ids)
