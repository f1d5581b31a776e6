"""Reads pandas and Arrow tables as rows. Neither library is imported unless the caller passes one of its tables."""

import importlib
import json
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any, Protocol

import numpy as np

from ._encoding import is_float_vector
from ._table_values import EXPORT_METADATA_KEY, RecordConverter

# Bounds the Python objects that exist at once, however large the table's own batches are.
SLICE_ROW_COUNT = 1024


class ArrowStream(Protocol):
    """A table or reader of pyarrow, pandas, Polars or DuckDB."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Records = Iterable[Mapping[str, Any]] | ArrowStream


def iterate_records(
    source: Any, vector_fields: Collection[str], default_keys: Collection[str]
) -> Iterator[Mapping[str, Any]]:
    """Yields each record of `source`. A table's missing cells are left out."""
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(source, pandas.DataFrame):
        yield from _iterate_data_frame(pandas, source, vector_fields, default_keys)
    elif pandas and isinstance(source, pandas.Series) and source.dtype == object:
        yield from _iterate_series(pandas, source, vector_fields)
    elif hasattr(source, "__arrow_c_stream__"):
        yield from _iterate_arrow_stream(source, vector_fields, default_keys)
    else:
        yield from source


def _check_column_names(names: list[str]) -> list[str]:
    if len(set(names)) < len(names):
        raise ValueError(f"the table has duplicate column names: {names}")
    return names


def _iterate_data_frame(
    pandas: Any, frame: Any, vector_fields: Collection[str], default_keys: Collection[str]
) -> Iterator[dict[str, Any]]:
    index_columns = [
        (name, _read_index_level(pandas, frame.index, level_number))
        for level_number, name in enumerate(frame.index.names)
        if name is not None and name not in frame.columns
    ]
    named_columns = [*index_columns, *frame.items()]
    names = _check_column_names([str(name) for name, _ in named_columns])
    columns = dict(zip(names, (column for _, column in named_columns), strict=True))
    types = {name: getattr(column.dtype, "pyarrow_dtype", None) for name, column in columns.items()}
    converter = RecordConverter(types, frame.attrs.get(EXPORT_METADATA_KEY), default_keys, is_from_pandas=True)
    for name, column in columns.items():
        converter.check_column(name, _iterate_present_cells(column))
        if isinstance(column.dtype, pandas.CategoricalDtype) or hasattr(types[name], "index_type"):
            converter.check_categories(name, _iterate_present_cells(column))
        if types[name] is not None:
            pyarrow = importlib.import_module("pyarrow")
            _check_arrow_column(pyarrow, pyarrow.field(name, types[name]), pyarrow.array(column))
    for cells in zip(*columns.values(), strict=True):
        record = {
            name: cell.tolist() if is_float_vector(cell) and name not in vector_fields else cell
            for name, cell in zip(names, cells, strict=True)
            if not (pandas.api.types.is_scalar(cell) and pandas.isna(cell))
        }
        yield converter.convert_record(record)


def _read_index_level(pandas: Any, index: Any, level_number: int) -> Any:
    """Returns a level of `index` as a Series. `reset_index` would convert integers beside a missing value to floats."""
    if not isinstance(index, pandas.MultiIndex):
        return pandas.Series(index, dtype=index.dtype)
    level = index.levels[level_number]
    if isinstance(level.dtype, np.dtype) and level.dtype.kind in "iu":
        level = level.astype(object)
    # The code -1 marks a missing value.
    return pandas.Series(level, dtype=level.dtype).reindex(index.codes[level_number])


def _iterate_series(pandas: Any, series: Any, vector_fields: Collection[str]) -> Iterator[dict[str, Any]]:
    """Arrow would give all records of `series` the same keys and types."""

    def replace_missing_values(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: replace_missing_values(member) for key, member in value.items()}
        is_object_array = isinstance(value, np.ndarray) and value.ndim == 1 and value.dtype.kind == "O"
        if isinstance(value, list | tuple | set) or is_object_array or is_float_vector(value):
            return [replace_missing_values(element) for element in value]
        return None if pandas.api.types.is_scalar(value) and pandas.isna(value) else value

    for record in series:
        yield {
            name: cell if name in vector_fields else replace_missing_values(cell)
            for name, cell in dict(record).items()
            if not (pandas.api.types.is_scalar(cell) and pandas.isna(cell))
        }


def _iterate_present_cells(column: Any) -> Iterator[Any]:
    yield from column.dropna()


def _iterate_arrow_stream(
    stream: ArrowStream, vector_fields: Collection[str], default_keys: Collection[str]
) -> Iterator[dict[str, Any]]:
    pyarrow = importlib.import_module("pyarrow")
    reader = pyarrow.RecordBatchReader.from_stream(stream)
    names = _check_column_names(reader.schema.names)
    _reject_range_index(reader.schema)
    metadata = reader.schema.metadata or {}
    attributes = json.loads(metadata.get(b"PANDAS_ATTRS", "{}"))
    layout_text = metadata.get(EXPORT_METADATA_KEY.encode()) or attributes.get(EXPORT_METADATA_KEY)
    types = dict(zip(names, reader.schema.types, strict=True))
    is_from_pandas = b"pandas" in metadata or EXPORT_METADATA_KEY.encode() not in metadata
    converter = RecordConverter(types, layout_text, default_keys, is_from_pandas)
    for batch in reader:
        for name in names:
            _check_arrow_column(pyarrow, reader.schema.field(name), batch[name])
            if isinstance(batch[name], pyarrow.DictionaryArray):
                converter.check_categories(name, (value.as_py() for value in batch[name].dictionary))
        for offset in range(0, len(batch), SLICE_ROW_COUNT):
            rows = batch.slice(offset, SLICE_ROW_COUNT)
            columns = [_read_arrow_column(rows[name], name in vector_fields) for name in names]
            for cells in zip(*columns, strict=True):
                record = {name: cell for name, cell in zip(names, cells, strict=True) if cell is not None}
                yield converter.convert_record(record)


def _reject_range_index(schema: Any) -> None:
    """pandas writes a named `RangeIndex` only to the metadata, which is kept when rows are sorted or filtered."""
    match (schema.pandas_metadata or {}).get("index_columns"):
        case [{"kind": "range", "name": str(name)}] if name not in schema.names:
            raise ValueError(
                f"the pandas index {name!r} is only a range in the table's metadata, which may not match its rows; "
                "call reset_index() before the conversion to Arrow, or omit the index with replace_schema_metadata()"
            )


def _check_arrow_column(pyarrow: Any, field: Any, column: Any) -> None:
    """Raises an error if the conversion to Python objects would change a value, at any depth of `column`."""
    nested_fields = list(_iterate_nested_fields(field))
    # Arrow holds a period of pandas as an ordinal. Its type may be only in the metadata.
    if any("pandas.period" in f"{nested.type}{nested.metadata}" for nested in nested_fields):
        raise ValueError(f"column {field.name!r} has periods, which are not supported; cast it to text")
    has_nanosecond_type = any(nested.type == pyarrow.time64("ns") for nested in nested_fields)
    if has_nanosecond_type and any(_has_nanoseconds(pyarrow, cell) for cell in column):
        raise ValueError(f"column {field.name!r} has times with nanoseconds; cast it to text")


def _iterate_nested_fields(field: Any) -> Iterator[Any]:
    """Yields the Arrow `field` and the fields inside it. Extension types and dictionaries are also yielded decoded."""
    yield field
    if hasattr(field.type, "storage_type"):
        yield from _iterate_nested_fields(field.with_type(field.type.storage_type))
    elif hasattr(field.type, "index_type"):
        yield from _iterate_nested_fields(field.with_type(field.type.value_type))
    for index in range(field.type.num_fields):
        yield from _iterate_nested_fields(field.type.field(index))


def _has_nanoseconds(pyarrow: Any, scalar: Any) -> bool:
    """Returns whether the Arrow `scalar` contains a time that `datetime.time` would truncate."""
    if not (isinstance(scalar, pyarrow.Scalar) and scalar.is_valid):
        return False
    if isinstance(scalar, pyarrow.Time64Scalar):
        return bool(scalar.type.unit == "ns" and scalar.value % 1000)
    if isinstance(scalar, pyarrow.StructScalar):
        members = [scalar[index] for index in range(len(scalar))]
    elif isinstance(scalar, pyarrow.ListScalar):
        members = scalar.values
    else:
        # The scalar of a dictionary, an extension type, a run or a union wraps another.
        members = [getattr(scalar, "value", None)]
    return any(_has_nanoseconds(pyarrow, member) for member in members)


def _read_arrow_column(column: Any, is_vector_field: bool) -> Any:
    if is_vector_field and hasattr(column, "value_lengths"):
        return [cell.values.to_numpy(zero_copy_only=False) if cell.is_valid else None for cell in column]
    return column.to_pylist(maps_as_pydicts="strict")
