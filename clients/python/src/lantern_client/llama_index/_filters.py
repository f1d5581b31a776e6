"""Converts LlamaIndex's metadata filters to Lantern's.

LlamaIndex compares values as Python does. A Lantern filter differs in three ways, which this module undoes or detects:
it takes all spellings of a timestamp for equal, it tells booleans from numbers, and it tests the elements of a list.
"""

import operator
import re
from collections.abc import Iterable, Mapping
from typing import Any

from llama_index.core.vector_stores.types import FilterCondition, FilterOperator, MetadataFilter, MetadataFilters

from ..types import Filter, Row

ORDER_OPERATORS = {
    FilterOperator.GT: ("$gt", operator.gt),
    FilterOperator.GTE: ("$gte", operator.ge),
    FilterOperator.LT: ("$lt", operator.lt),
    FilterOperator.LTE: ("$lte", operator.le),
}
NEGATED_OPERATORS = (FilterOperator.NE, FilterOperator.NIN)
SCALAR_OPERATORS = (FilterOperator.EQ, FilterOperator.IN, *NEGATED_OPERATORS, *ORDER_OPERATORS)
# This matches every timestamp. A match that is none only gets a longer filter.
TIMESTAMP_PATTERN = re.compile(r"\d{4}-\d\d-\d\d([Tt ]\d[-+\d:., ZzUTC]*)?")
# The characters that can follow a timestamp in a longer spelling of the same instant.
TIMESTAMP_CONTINUATIONS = "Tt :.,0ZzU+-"
# LlamaIndex's value for the document id of a node without a source, for which a row has null.
MISSING_DOCUMENT_ID = "None"


class FilterConversion:
    """The `filter` that equals `filters` for the rows that pass `check_rows`.

    `field` holds the metadata of a row. `implied_paths` has the path that stands in for a key which the metadata lack.
    """

    def __init__(self, filters: MetadataFilters | None, field: str, implied_paths: Mapping[str, str]) -> None:
        self._field = field
        self._implied_paths = implied_paths
        self._scalar_conditions: list[MetadataFilter] = []
        # By path, the filters that a list there matches if a scalar operator would test its elements.
        self.element_filters: dict[str, list[Filter]] = {}
        self.filter = self._convert_filters(filters) if filters else {}

    def check_rows(self, rows: Iterable[Row]) -> None:
        """Raises an error if a scalar operator has matched an element of a list, which LlamaIndex compares whole."""
        for row in rows:
            for condition in self._scalar_conditions:
                value = row["fields"].get(self._field, {}).get(condition.key)
                if isinstance(value, list) and (
                    condition.operator in ORDER_OPERATORS or any(operand in value for operand in _get_values(condition))
                ):
                    raise ValueError(
                        f"the filter operator {condition.operator.value!r} does not test the elements of a list, but "
                        f"{condition.key!r} is one in the node {row['id']!r}; use contains, any or all"
                    )

    def _convert_filters(self, filters: MetadataFilters | MetadataFilter) -> Filter:
        """An empty list of filters matches every row."""
        if isinstance(filters, MetadataFilter):
            return self._convert_condition(filters)
        members = [self._convert_filters(member) for member in filters.filters]
        if not members:
            return {}
        if filters.condition == FilterCondition.NOT:
            return {"$not": {"$or": members}}
        return {"$or" if filters.condition == FilterCondition.OR else "$and": members}

    def _convert_condition(self, condition: MetadataFilter) -> Filter:
        if condition.value is None and condition.operator != FilterOperator.IS_EMPTY:
            raise ValueError(f"the value of the filter on {condition.key!r} is None; use the operator is_empty")
        path, values = f"{self._field}.{condition.key}", _get_values(condition)
        filter = _create_positive_filter(path, condition.operator, values)
        if condition.operator in SCALAR_OPERATORS:
            self._scalar_conditions.append(condition)
            self.element_filters.setdefault(path, []).append(filter)
        if implied_path := self._implied_paths.get(condition.key):
            values = [*values, None] if MISSING_DOCUMENT_ID in values else values
            implied_filter = _create_positive_filter(implied_path, condition.operator, values)
            alternatives = [(True, filter), (False, implied_filter)]
            filter = {"$or": [{"$and": [{path: {"$exists": exists}}, member]} for exists, member in alternatives]}
        return {"$not": filter} if condition.operator in NEGATED_OPERATORS else filter


def create_equality_filter(path: str, values: Iterable[Any]) -> Filter:
    """Matches if the value at `path`, or one of its elements, equals one of `values` in Python."""
    plain_values: list[Any] = []
    alternatives: list[Filter] = []
    for value in values:
        if isinstance(value, str) and TIMESTAMP_PATTERN.fullmatch(value):
            # `$prefix` tests the written text, so these conditions leave one spelling of the instant.
            longer_spellings = [{"$prefix": value + character} for character in TIMESTAMP_CONTINUATIONS]
            conditions = {"$eq": value, "$prefix": value}
            alternatives.append(
                {path: conditions, "$not": {"$or": [{path: spelling} for spelling in longer_spellings]}}
            )
            alternatives.append({path: {"$elemMatch": {**conditions, "$not": {"$or": longer_spellings}}}})
        else:
            plain_values += _list_equal_values(value)
    return {"$or": [{path: {"$in": plain_values}}, *alternatives]}


def create_property_filter(path: str, value: Any) -> Filter:
    """Matches if the whole value at `path` equals `value` in Python. It reads the candidate rows."""
    if isinstance(value, list | Mapping):
        return {path: {"$eq": value}, "$not": {path: {"$elemMatch": {"$eq": value}}}}
    return {**create_equality_filter(path, [value]), "$not": {path: {"$elemMatch": {"$in": _list_equal_values(value)}}}}


def _list_equal_values(value: Any) -> list[Any]:
    return [bool(value), int(value)] if value in (0, 1) else [value]


def _get_values(condition: MetadataFilter) -> list[Any]:
    """Returns the operands. A list is one operand of `==` or `!=`, and several of `in`, `nin`, `any` or `all`."""
    takes_list = condition.operator in (FilterOperator.IN, FilterOperator.NIN, FilterOperator.ANY, FilterOperator.ALL)
    return list(condition.value) if takes_list and isinstance(condition.value, list) else [condition.value]


def _create_positive_filter(path: str, operator: FilterOperator, values: list[Any]) -> Filter:
    """For `!=` and `nin`, this returns the filter of `==` and `in`."""
    if operator == FilterOperator.IS_EMPTY:
        is_empty: Filter = {"$in": [None, "", []]}
        return {"$or": [{path: {"$exists": False}}, {path: is_empty, "$not": {path: {"$elemMatch": is_empty}}}]}
    if operator == FilterOperator.ALL:
        has_value = {path: {"$exists": True}, "$not": create_property_filter(path, None)}
        return {"$and": [create_equality_filter(path, [value]) for value in values] or [has_value]}
    if operator in ORDER_OPERATORS:
        name, compare = ORDER_OPERATORS[operator]
        booleans = [flag for flag in (False, True) if isinstance(values[0], int | float) and compare(flag, values[0])]
        return {"$or": [{path: {name: values[0]}}, {path: {"$in": booleans}}]}
    if operator not in (*SCALAR_OPERATORS, FilterOperator.CONTAINS, FilterOperator.ANY):
        raise ValueError(f"the filter operator {operator.value!r} is not supported; use the mode text_search")
    return create_equality_filter(path, values)
