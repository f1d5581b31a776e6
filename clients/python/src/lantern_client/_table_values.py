"""Restores the values that a table holds in another form: JSON as text, and an export's integers as floats."""

import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import numpy as np

# The key under which `lantern export` describes its columns, in Arrow's metadata and in `DataFrame.attrs`.
EXPORT_METADATA_KEY = "lantern"
JSON_EXTENSION_NAME = "arrow.json"


class RecordConverter:
    """Converts the records of one table. `types` has the Arrow type of each column, or `None`."""

    def __init__(
        self, types: Mapping[str, Any], layout_text: str | bytes | None, default_keys: Collection[str]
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
        # The columns of floats in which the export has rounded an integer, under their present names.
        self._rounded_columns = set(layout.get("rounded_columns", ()))
        if self._rounded_columns - types.keys():
            self._rounded_columns |= self._new_columns
        if self._overflow_column in types:
            self._rounded_columns.clear()
        # The columns that may have had an integer which no float equals. Earlier releases did not record them.
        self.large_integer_columns = set(layout.get("large_integer_columns", ()))
        # By column, how many integers from 2**53 on are `representable` and `unrepresentable` as floats.
        self._exported_counts: dict[str, Mapping[str, int]] = layout.get("large_integer_counts", {})
        self._counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        if missing_names := self.large_integer_columns - types.keys():
            if len(missing_names) == 1 and (counts := self._exported_counts.get(missing_names.pop())):
                self._exported_counts.update(dict.fromkeys(self._new_columns, counts))
            self.large_integer_columns = (self.large_integer_columns & types.keys()) | self._new_columns
        if not layout and (names := [name for name in types if re.fullmatch("_+overflow", name)]):
            raise ValueError(
                f"column {names[0]!r} shows that this is an export, but the metadata with its column types is "
                "missing; restore DataFrame.attrs, or decode its JSON columns and drop that column"
            )
        for column in (layout.get("id_column", ""), *layout.get("edge_columns", ())):
            if column in types and column != (key := column.lstrip("_")) and key in default_keys:
                remedy = f"pass id_field={column!r}" if key == "id" else "use `lantern import`"
                raise ValueError(f"this export has a field {key!r}, so its key column is {column!r}; {remedy}")

    def count_large_integers(self, name: str, cells: Iterable[Any]) -> None:
        """Adds the integers in `cells` of one of `large_integer_columns` to those that `find_rounding_error` judges."""
        counts = self._counts[name]
        for cell in cells:
            if isinstance(cell, list | np.ndarray):
                self.count_large_integers(name, cell)
            elif isinstance(cell, int | np.integer) and abs(integer := int(cell)) >= 2**53:
                counts["representable" if float(integer) == integer else "unrepresentable"] += 1

    def find_rounding_error(self) -> ValueError | None:
        """Returns an error if pandas may have rounded counted integers, and cast them back."""
        for name, counts in sorted(self._counts.items()):
            # Removing rows raises neither count, and adding rows lowers neither.
            exported_counts = self._exported_counts.get(name, counts)
            if (counts["representable"] and not counts["unrepresentable"]) or (
                counts["representable"] > exported_counts["representable"]
                and counts["unrepresentable"] < exported_counts["unrepresentable"]
            ):
                return ValueError(
                    f"column {name!r} may hold rounded integers, in any row: {counts['representable']} of "
                    f"{counts.total()} beyond 2**53 equal a float; read the export with "
                    'dtype_backend="pyarrow", or use `lantern import` with --column-type if they are exact'
                )
        return None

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
            if name in self._rounded_columns and _has_imprecise_float(cell):
                raise ValueError(
                    "the cell may be a rounded integer, whose exact value the export wrote to the column "
                    f"{self._overflow_column!r}; keep that column, and use `lantern import`"
                )
            if self._missing_contents and name in self._new_columns:
                self._check_renamed_cell(cell)
            return _restore_integers(cell) if content == "integers" else cell
        except ValueError as error:
            raise ValueError(f"column {name!r}: {error}") from error

    def _check_renamed_cell(self, cell: Any) -> None:
        if "json" in self._missing_contents and _is_json_text(cell):
            cause = "JSON text"
        elif "integers" in self._missing_contents and _has_imprecise_float(cell):
            cause = "a rounded integer"
        else:
            return
        raise ValueError(
            f"the cell may be {cause} of a renamed column of the export; read the export with "
            'dtype_backend="pyarrow", or decode its JSON columns and call DataFrame.attrs.clear()'
        )


def _is_json_text(value: Any) -> bool:
    if not (isinstance(value, str) and value.startswith(("{", "[", '"'))):
        return False
    try:
        json.loads(value)
    except ValueError:
        return False
    return True


def _has_imprecise_float(value: Any) -> bool:
    if isinstance(value, list):
        return any(map(_has_imprecise_float, value))
    return isinstance(value, float) and abs(value) >= 2**53


def _parse_json_members(arrow_type: Any, value: Any) -> Any:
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
    if abs(value) >= 2**53:
        raise ValueError(f'the float {value} may be a rounded integer; read the export with dtype_backend="pyarrow"')
    if math.isnan(value):
        return None
    return int(value) if value.is_integer() else value
