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


@pytest.mark.parametrize(
    ("text", "flags", "released_ids"),
    [
        ('name,phones\na,"[555 1234, 555 9876]"\n', [], ["34bb98411a2a9e4b3771e40ecce5f901"]),
        (
            "\ufeffname,year\na,1\n\ufeffname,year\nb,2\n",
            [],
            [
                "49d22536b07e03f51b66a06aa98897ef",
                "da82b7449e9390947c1322710e71b128",
                "e55036d8c65515f78ded82ff761de6f3",
            ],
        ),
        (
            'name,body\na,"[""x"",""y""]"\n',
            ["--text", "body", "--column-type", "body=json"],
            ["4d498405f75d20678a32ca26123145fb"],
        ),
    ],
    ids=["list", "byte_order_mark", "column_type"],
)
def test_generated_ids_survive_a_change_of_parsing(run_command, tenant, tmp_path, text, flags, released_ids):
    (tmp_path / "rows.csv").write_text(text)
    tenant.put_schema()
    for row_id in released_ids:
        tenant.commit(Transaction().upsert(row_id, {}))
    run_command("import", "rows.csv", "--generate-ids", *flags)
    assert len(run_command("export").splitlines()[1:-1]) == len(released_ids)
