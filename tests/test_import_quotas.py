"""Imports into a tenant with a rate quota."""

import subprocess

import pytest

BATCH_COUNT = 10


@pytest.fixture
def input_directory(tmp_path):
    """Each file is a batch, and needs a lookup of its legacy id."""
    directory = tmp_path / "rows"
    directory.mkdir()
    for index in range(BATCH_COUNT):
        (directory / f"{index}.csv").write_text(f"name,year\na,{index}\n")
    return directory


@pytest.mark.parametrize("quota_name", ["commits_per_second", "queries_per_second"])
def test_import_waits_for_a_rate_quota(run_command, tenant, input_directory, quota_name):
    tenant.put_schema()
    tenant.put_settings({"quotas": {quota_name: 1}})
    run_command("import", "--generate-ids", "--column-type=year=string", "--timeout=5s", input_directory)
    assert tenant.describe()["row_count"] == BATCH_COUNT


def test_import_fails_with_a_rate_quota_of_zero(run_command, tenant, input_directory):
    tenant.put_schema()
    tenant.put_settings({"quotas": {"commits_per_second": 0}})
    with pytest.raises(subprocess.CalledProcessError) as failure:
        run_command("import", "--generate-ids", "--column-type=year=string", "--timeout=5s", input_directory)
    assert "commits_per_second of 0" in failure.value.stderr


def test_released_id_is_kept_with_a_query_quota_of_zero(run_command, tenant, input_directory):
    (input_directory / "log.csv").write_text("name,zip\na,10000\nb,10001\n")
    tenant.put_schema()
    tenant.load([{"id": "f1b7cb8a4d82730064ccb64619405581"}])
    tenant.put_settings({"quotas": {"queries_per_second": 0}})
    run_command("import", "--generate-ids", "--column-type=year=string", "--timeout=5s", input_directory)
    assert tenant.describe()["row_count"] == BATCH_COUNT + 2
