"""`load` of an export whose JSON column the program has already decoded."""

import json

import pandas as pd
import pytest

from lantern_client import LoadError


def load_decoded_column(tenant, values):
    frame = pd.DataFrame({"id": range(len(values)), "version": values})
    frame.attrs["lantern"] = json.dumps({"field_columns": {"version": "json"}})
    tenant.put_schema()
    tenant.load(frame)
    return [row["fields"]["version"] for row in tenant.query({"type": "scan"})["results"][0]["rows"]]


def test_json_column_with_strings_and_decoded_values_is_refused(tenant):
    with pytest.raises(LoadError, match=r"'version'.*attrs"):
        load_decoded_column(tenant, ["3.10", 3])
    assert tenant.describe()["row_count"] == 0


def test_decoded_json_column_without_strings_is_loaded(tenant):
    assert load_decoded_column(tenant, [{"major": "3"}, 3]) == [{"major": "3"}, 3]


@pytest.mark.parametrize("version", ["3.10", "3.1", "true"])
def test_decoded_json_column_with_only_strings_is_not_decoded_again(tenant, version):
    frame = pd.DataFrame({"id": ["a"], "version": [json.dumps(version)]})
    frame.attrs["lantern"] = json.dumps({"field_columns": {"version": "json"}})
    frame["version"] = frame["version"].map(json.loads)
    tenant.put_schema()
    with pytest.raises(LoadError, match=r"'version'.*attrs.clear"):
        tenant.load(frame)
    assert tenant.describe()["row_count"] == 0
    frame.attrs.clear()
    tenant.load(frame)
    assert tenant.query({"type": "scan"})["results"][0]["rows"][0]["fields"] == {"version": version}


def test_json_column_that_is_still_encoded_is_decoded(tenant):
    assert load_decoded_column(tenant, ["3.1", '"3.10"']) == [3.1, "3.10"]
