"""Restores the values that a table holds in another form: JSON as text, and an export's integers as floats."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import numpy as np

# The key under which `lantern export` describes its columns, in Arrow's metadata and in `DataFrame.attrs`.
EXPORT_METADATA_KEY = "lantern"
JSON_EXTENSION_NAME = "arrow.json"


class RecordConverter:
    """Converts the records of one table. `types` has the Arrow type of each column, or `None`."""

    def __init__(
        self,
        types: Mapping[str, Any],
        layout_text: str | bytes | None,
        default_keys: Collection[str],
        is_from_pandas: bool,
    ) -> None:
        """`default_keys` are the key columns that the caller has not named."""
        layout = json.loads(layout_text or "{}")
        # pandas returns a map as a list of pairs.
        self._json_types = {
            name: value for name, value in types.items() if JSON_EXTENSION_NAME in str(value) or "map<" in str(value)
        }
        self._exported_contents: dict[str, str] = layout.get("field_columns", {})
        self._overflow_column: str | None = layout.get("overflow_column")
        key_columns = {layout.get("id_column"), *layout.get("edge_columns", ())}
        # A column that the export did not write may be one of its missing columns under a new name.
        self._new_columns = types.keys() - self._exported_contents.keys() - key_columns
        self._missing_contents = {value for name, value in self._exported_contents.items() if name not in types}
        # By column, the types of number that may be rounded integers. `lantern import` has the same rules.
        self._rounded_types: defaultdict[str, tuple[type, ...]] = defaultdict(tuple)
        for name, content in self._exported_contents.items():
            # These lists name the columns with large integers that are not decimals. Before 0.3.0, any may have some.
            if content == "integers":
                may_be_cast_back = is_from_pandas and name in layout.get("large_integer_columns", [name])
                number_types = (float, int) if may_be_cast_back else (float,)
            elif content == "other" and name in layout.get("rounded_columns", [name]):
                if name in types and self._overflow_column in types:
                    continue
                number_types = (float, int)
            else:
                continue
            for present_name in [name] if name in types else self._new_columns:
                self._rounded_types[present_name] += number_types
        if not layout and (names := [name for name in types if re.fullmatch("_+overflow", name)]):
            raise ValueError(
                f"column {names[0]!r} shows that this is an export, but the metadata with its column types is "
                "missing; restore DataFrame.attrs, or decode its JSON columns and drop that column"
            )
        for column in (layout.get("id_column", ""), *layout.get("edge_columns", ())):
            if column in types and column != (key := column.lstrip("_")) and key in default_keys:
                remedy = f"pass id_field={column!r}" if key == "id" else "use `lantern import`"
                raise ValueError(f"this export has a field {key!r}, so its key column is {column!r}; {remedy}")

    def check_column(self, name: str, cells: Iterable[Any]) -> None:
        """Raises `ValueError` if the strings among the non-missing `cells` may be JSON text or decoded values."""
        if self._exported_contents.get(name) != "json" or name in self._json_types:
            return
        first_characters = {cell[:1] if isinstance(cell, str) else None for cell in cells}
        if first_characters <= {None}:
            return
        if None in first_characters:
            raise ValueError(
                f"column {name!r} was exported as JSON text, but has both strings and decoded values; "
                "encode all its cells with json.dumps, or decode all JSON columns and call DataFrame.attrs.clear()"
            )
        # "3.1" is both the JSON text of a number and a decoded string.
        if first_characters.isdisjoint('{["'):
            raise ValueError(
                f"column {name!r} was exported as JSON text, but no cell is an object, an array or a quoted string, "
                "so its strings may be decoded values; decode all JSON columns once and call DataFrame.attrs.clear()"
            )

    def check_categories(self, name: str, categories: Iterable[Any]) -> None:
        """pyarrow reads a partition key as categories of 32-bit integers or else of strings, whatever its type was."""
        content = self._exported_contents.get(name)
        values = [value for value in categories if value is not None] if content in ("integers", "other") else []
        # All keys of a partition had one type.
        if not all(re.fullmatch(r"true|false|-?\d+(\.\d+)?(e[+-]?\d+)?", str(value)) for value in values):
            return
        pattern = r"true|false|-?\d+[.e][\d.e+-]+" + (r"|-?\d+" if content == "integers" else "")
        for value in values:
            if re.fullmatch(pattern, value) if isinstance(value, str) else (content, type(value)) == ("other", int):
                raise ValueError(
                    f"categorical column {name!r} has {value!r}, so it may be a partition key that has lost its "
                    "exported type; cast it to that type, or use `lantern import`"
                )

    def convert_record(self, record: dict[str, Any]) -> dict[str, Any]:
        if self._overflow_column in record:
            raise ValueError(
                f"column {self._overflow_column!r} of this export has values that its other columns lack; "
                "use `lantern import`, or drop the column"
            )
        if not (self._json_types or self._exported_contents):
            return record
        return {name: self._convert_cell(name, cell) for name, cell in record.items()}

    def _convert_cell(self, name: str, cell: Any) -> Any:
        content = self._exported_contents.get(name)
        try:
            if name in self._json_types:
                return _parse_json_members(self._json_types[name], cell)
            if content == "json" and isinstance(cell, str):
                return json.loads(cell)
            if name in self._rounded_types:
                _reject_rounded_integers(cell, self._rounded_types[name])
            if "json" in self._missing_contents and name in self._new_columns and _is_json_text(cell):
                raise ValueError(
                    "the cell may be JSON text of a renamed column of the export; read the export with "
                    'dtype_backend="pyarrow", or decode its JSON columns and call DataFrame.attrs.clear()'
                )
            return _restore_integers(cell) if content == "integers" else cell
        except ValueError as error:
            raise ValueError(f"column {name!r}: {error}") from error


def _is_json_text(value: Any) -> bool:
    if not (isinstance(value, str) and value.startswith(("{", "[", '"'))):
        return False
    try:
        json.loads(value)
    except ValueError:
        return False
    return True


def _reject_rounded_integers(value: Any, number_types: tuple[type, ...]) -> None:
    """Raises an error for a number of `number_types` that rounding a large 64-bit integer to a float can produce."""
    if isinstance(value, np.ndarray | np.generic):
        value = value.tolist()
    if isinstance(value, list | tuple | dict):
        for member in value.values() if isinstance(value, dict) else value:
            _reject_rounded_integers(member, number_types)
    elif type(value) in number_types and 2**53 <= abs(value) <= 2**64 and float(value) == value:
        raise ValueError(
            f"{value} may be a rounded integer; export again with this release and do not convert the column to "
            "floats, or use `lantern import` with --column-type if its values are exact"
        )


def _parse_json_members(arrow_type: Any, value: Any) -> Any:
    if hasattr(arrow_type, "index_type") or hasattr(arrow_type, "run_end_type"):
        return _parse_json_members(arrow_type.value_type, value)
    if isinstance(value, str) and getattr(arrow_type, "extension_name", None) == JSON_EXTENSION_NAME:
        return json.loads(value)
    arrow_type = getattr(arrow_type, "storage_type", arrow_type)
    if value is not None and hasattr(arrow_type, "item_type"):
        if len(dict(value)) < len(value):
            raise ValueError("a map has a key twice")
        return {key: _parse_json_members(arrow_type.item_type, member) for key, member in dict(value).items()}
    if isinstance(value, dict):
        return {key: _parse_json_members(arrow_type.field(key).type, member) for key, member in value.items()}
    if isinstance(value, list):
        return [_parse_json_members(arrow_type.value_type, element) for element in value]
    return value


def _restore_integers(value: Any) -> Any:
    """pandas reads integers as floats if one of them is missing."""
    if isinstance(value, list):
        return [_restore_integers(element) for element in value]
    if not isinstance(value, float):
        return value
    if math.isnan(value):
        return None
    return int(value) if value.is_integer() and abs(value) < 2**53 else value
