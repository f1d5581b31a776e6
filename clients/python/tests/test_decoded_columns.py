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
