"""Imports into a tenant with a rate quota."""

import subprocess

import pytest

BATCH_COUNT = 10


@pytest.fixture
def input_directory(tmp_path):
    """Each file is a batch."""
    directory = tmp_path / "rows"
    directory.mkdir()
    for index in range(BATCH_COUNT):
        (directory / f"{index}.csv").write_text(f"name,year\na,{index}\n")
    return directory


@pytest.mark.parametrize("quota_name", ["commits_per_second", "queries_per_second"])
def test_import_waits_for_a_rate_quota(run_command, tenant, input_directory, quota_name):
    tenant.put_schema()
    # The scan of these ids takes four queries, which exceed the burst of the quota.
    stored_row_count = 30_001
    tenant.load({"id": index} for index in range(stored_row_count))
    tenant.put_settings({"quotas": {quota_name: 1}})
    run_command("import", "--generate-ids", "--column-type=year=string", "--timeout=5s", input_directory)
    assert tenant.describe()["row_count"] == BATCH_COUNT + stored_row_count


def test_import_fails_with_a_rate_quota_of_zero(run_command, tenant, input_directory):
    tenant.put_schema()
    tenant.put_settings({"quotas": {"commits_per_second": 0}})
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "--generate-ids", "--column-type=year=string", "--timeout=5s", input_directory)
    assert "commits_per_second of 0" in failure.value.stderr


def test_generated_ids_beside_rows_need_append_with_a_query_quota_of_zero(run_command, tenant, input_directory):
    tenant.put_schema()
    tenant.load([{"id": "f1b7cb8a4d82730064ccb64619405581"}])
    tenant.put_settings({"quotas": {"queries_per_second": 0}})
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "--generate-ids", "--timeout=5s", input_directory)
    assert "--append" in failure.value.stderr
    assert tenant.describe()["row_count"] == 1
    run_command("import", "--generate-ids", "--append", "--timeout=5s", input_directory)
    assert tenant.describe()["row_count"] == BATCH_COUNT + 1
