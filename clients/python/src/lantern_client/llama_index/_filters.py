"""Converts LlamaIndex's metadata filters to Lantern's.

LlamaIndex compares values as Python does. A Lantern filter differs in three ways, which this module undoes or detects:
it takes all spellings of a timestamp for equal, it tells booleans from numbers, and it tests the elements of a list.
"""

import functools
import operator
import re
from collections.abc import Iterable, Iterator, Mapping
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
MEMBERSHIP_OPERATORS = (FilterOperator.EQ, FilterOperator.IN, FilterOperator.CONTAINS, FilterOperator.ANY)
SCALAR_OPERATORS = (FilterOperator.EQ, FilterOperator.IN, *NEGATED_OPERATORS, *ORDER_OPERATORS)
LIST_OPERATORS = (FilterOperator.CONTAINS, FilterOperator.ANY, FilterOperator.ALL)
# This matches every timestamp. A match that is none only gets a longer filter.
TIMESTAMP_PATTERN = re.compile(r"\d{4}-\d\d-\d\d([Tt ]\d[-+\d:., ZzUTC]*)?")
# The characters that can follow a timestamp in a longer spelling of the same instant.
TIMESTAMP_CONTINUATIONS = "Tt :.,0ZzU+-"
DATE_CONTINUATIONS = "Tt "
# LlamaIndex's value for the document id of a node without a source, for which a row has null or an empty string.
MISSING_DOCUMENT_ID = "None"
# Only `$elemMatch` tells a list from a scalar, so a row has the metadata keys whose values are lists in this field.
LIST_KEYS_FIELD = "_list_keys"


class FilterConversion:
    """The `filter` that equals `filters` for the rows that pass `check_rows`.

    `field` holds the metadata of a row. `implied_paths` has the path that stands in for a key which the metadata lack.

    `filter` has up to 30 conditions for each timestamp. `candidate_filter` is as cheap for timestamps as for other
    values, and also matches their other spellings. Its result is that of `filter` unless `has_other_spelling` holds.
    """

    def __init__(self, filters: MetadataFilters | None, field: str, implied_paths: Mapping[str, str]) -> None:
        self._field = field
        self._implied_paths = implied_paths
        self._filters = filters or MetadataFilters(filters=[])
        conditions = [
            (condition, is_negated)
            for condition, is_negated in _iterate_conditions(self._filters)
            if condition.operator in SCALAR_OPERATORS + LIST_OPERATORS
        ]
        self._checked_conditions = [condition for condition, _ in conditions]
        # The paths that `check_rows` reads.
        self.checked_paths = list({f"{field}.{condition.key}": None for condition in self._checked_conditions})
        # The rows that need `check_rows` even if they are in no result.
        self.list_filters = [
            self._create_list_filter(condition, is_negated)
            for condition, is_negated in conditions
            if is_negated or condition.operator in SCALAR_OPERATORS
        ]
        # The key and the timestamps of each condition that `candidate_filter` compares by instant.
        self._timestamp_operands: list[tuple[str, set[str]]] = []
        self.candidate_filter = self._convert_filters(self._filters, is_exact=False)

    @functools.cached_property
    def filter(self) -> Filter:
        return self._convert_filters(self._filters, is_exact=True)

    def has_other_spelling(self, rows: Iterable[Row]) -> bool:
        """Returns whether one of `rows` may match `candidate_filter` only by another spelling of a timestamp."""
        return any(
            not operands.issuperset(_iterate_timestamps(row["fields"].get(self._field, {}).get(key)))
            for row in rows
            for key, operands in self._timestamp_operands
        )

    def check_rows(self, rows: Iterable[Row]) -> None:
        """Raises an error if an operator has matched an element of a list that LlamaIndex compares whole."""
        for row in rows:
            for condition in self._checked_conditions:
                for values in _iterate_lists(row["fields"].get(self._field), condition.key):
                    _check_list(values, condition, row["id"])

    def _create_list_filter(self, condition: MetadataFilter, is_negated: bool) -> Filter:
        """Matches the rows in which the positive form of `condition` may hold only by Lantern's rules for lists."""
        path, values = f"{self._field}.{condition.key}", _get_values(condition)
        matches = _create_positive_filter(path, condition.operator, values, is_exact=False)
        if not is_negated:
            return {"$and": [matches, {LIST_KEYS_FIELD: condition.key}]}
        # A missed list would omit its node from the result of a negated condition. `LIST_KEYS_FIELD` is absent in
        # release 0.4.0 and outdated after a patch, so this uses `$elemMatch`, which reads each such list.
        is_list: Filter = {"$elemMatch": {"$exists": True}}
        if condition.operator in SCALAR_OPERATORS:
            return {"$and": [matches, {path: is_list}]}
        has_list_operand = any(isinstance(value, list) for value in values)
        return matches if has_list_operand else {"$and": [matches, {path: {"$elemMatch": is_list}}]}

    def _convert_filters(self, filters: MetadataFilters | MetadataFilter, *, is_exact: bool) -> Filter:
        """An empty list of filters matches every row."""
        if isinstance(filters, MetadataFilter):
            return self._convert_condition(filters, is_exact=is_exact)
        # Under a negation, additional matches would remove rows from the result.
        is_exact = is_exact or filters.condition == FilterCondition.NOT
        members = [self._convert_filters(member, is_exact=is_exact) for member in filters.filters]
        if not members:
            return {}
        if filters.condition == FilterCondition.NOT:
            return {"$not": {"$or": members}}
        return {"$or" if filters.condition == FilterCondition.OR else "$and": members}

    def _convert_condition(self, condition: MetadataFilter, *, is_exact: bool) -> Filter:
        if condition.value is None and condition.operator != FilterOperator.IS_EMPTY:
            raise ValueError(f"the value of the filter on {condition.key!r} is None; use the operator is_empty")
        path, values = f"{self._field}.{condition.key}", _get_values(condition)
        # A key with a dot reaches into nested objects, which `has_other_spelling` does not read.
        is_exact = is_exact or condition.operator not in MEMBERSHIP_OPERATORS or "." in condition.key
        if not is_exact and (timestamps := set(_iterate_timestamps(values))):
            self._timestamp_operands.append((condition.key, timestamps))
        filter = _create_positive_filter(path, condition.operator, values, is_exact=is_exact)
        if implied_path := self._implied_paths.get(condition.key):
            implied_filter = _create_implied_filter(implied_path, condition.operator, values)
            alternatives = [(True, filter), (False, implied_filter)]
            filter = {"$or": [{"$and": [{path: {"$exists": exists}}, member]} for exists, member in alternatives]}
        return {"$not": filter} if condition.operator in NEGATED_OPERATORS else filter


def create_equality_filter(path: str, values: Iterable[Any], *, is_exact: bool = True) -> Filter:
    """Matches if the value at `path`, or one of its elements, equals one of `values` in Python.

    Without `is_exact`, it also matches the other spellings of a timestamp.
    """
    plain_values: list[Any] = []
    alternatives: list[Filter] = []
    for value in values:
        if is_exact and isinstance(value, str) and TIMESTAMP_PATTERN.fullmatch(value):
            # `$prefix` tests the written text, so these conditions leave one spelling of the instant.
            continuations = TIMESTAMP_CONTINUATIONS if value[len("2024-03-04") :] else DATE_CONTINUATIONS
            longer_spellings = [{"$prefix": value + character} for character in continuations]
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


def _iterate_conditions(filters: MetadataFilters, *, is_negated: bool = False) -> Iterator[tuple[MetadataFilter, bool]]:
    """Yields each condition, and whether a match of its positive form excludes a row."""
    is_negated ^= filters.condition == FilterCondition.NOT
    for member in filters.filters:
        if isinstance(member, MetadataFilter):
            yield member, is_negated ^ (member.operator in NEGATED_OPERATORS)
        else:
            yield from _iterate_conditions(member, is_negated=is_negated)


def _iterate_lists(value: Any, path: str) -> Iterator[list[Any]]:
    """Yields the lists at `path` in `value`. As in a Lantern filter, a dot is a separator or part of a key."""
    if isinstance(value, list):
        for element in value:
            yield from _iterate_lists(element, path)
    elif isinstance(value, Mapping):
        for key, member in value.items():
            if key == path and isinstance(member, list):
                yield member
            elif path.startswith(f"{key}."):
                yield from _iterate_lists(member, path.removeprefix(f"{key}."))


def _has_element(values: list[Any], operand: Any) -> bool:
    """Returns whether `operand` is an element of `values` at any depth."""
    return operand in values or any(isinstance(value, list) and _has_element(value, operand) for value in values)


def _check_list(values: list[Any], condition: MetadataFilter, node_id: str) -> None:
    """Raises `ValueError` if Lantern and LlamaIndex may disagree on whether `values` satisfies `condition`."""
    operands = [operand for operand in _get_values(condition) if _has_element(values, operand)]
    if condition.operator in LIST_OPERATORS:
        if values in _get_values(condition):
            raise ValueError(
                f"the filter operator {condition.operator.value!r} tests the elements of a list, but its operand "
                f"{values!r} is the whole value of {condition.key!r} in the node {node_id!r}; use any, all or =="
            )
        if inner_operands := [operand for operand in operands if operand not in values]:
            raise ValueError(
                f"the filter operator {condition.operator.value!r} does not test inner lists, but "
                f"{inner_operands[0]!r} is only in an inner list of {condition.key!r} in the node {node_id!r}; "
                "flatten that list"
            )
    elif operands or condition.operator in ORDER_OPERATORS:
        raise ValueError(
            f"the filter operator {condition.operator.value!r} does not test the elements of a list, but "
            f"{condition.key!r} is one in the node {node_id!r}; use contains, any or all"
        )


def _iterate_timestamps(value: Any) -> Iterator[str]:
    """Yields `value`, or its elements at any depth, if they may be timestamps."""
    if isinstance(value, list):
        for element in value:
            yield from _iterate_timestamps(element)
    elif isinstance(value, str) and TIMESTAMP_PATTERN.fullmatch(value):
        yield value


def _list_equal_values(value: Any) -> list[Any]:
    return [bool(value), int(value)] if value in (0, 1) else [value]


def _get_values(condition: MetadataFilter) -> list[Any]:
    """Returns the operands. A list is one operand of `==` or `!=`, and several of `in`, `nin`, `any` or `all`."""
    takes_list = condition.operator in (FilterOperator.IN, FilterOperator.NIN, FilterOperator.ANY, FilterOperator.ALL)
    return list(condition.value) if takes_list and isinstance(condition.value, list) else [condition.value]


def _create_implied_filter(path: str, operator: FilterOperator, values: list[Any]) -> Filter:
    """Like `_create_positive_filter`, but null or an empty string at `path` counts as `MISSING_DOCUMENT_ID`."""
    if operator in ORDER_OPERATORS:
        matches_missing_id = isinstance(values[0], str) and ORDER_OPERATORS[operator][1](MISSING_DOCUMENT_ID, values[0])
    elif operator == FilterOperator.ALL:
        matches_missing_id = all(value == MISSING_DOCUMENT_ID for value in values)
    else:
        matches_missing_id = operator != FilterOperator.IS_EMPTY and MISSING_DOCUMENT_ID in values
    filter = _create_positive_filter(path, operator, values, is_exact=True)
    is_missing: Filter = {path: {"$in": [None, ""]}}
    return {"$or": [filter, is_missing]} if matches_missing_id else {"$and": [filter, {"$not": is_missing}]}


def _create_positive_filter(path: str, operator: FilterOperator, values: list[Any], *, is_exact: bool) -> Filter:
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
    return create_equality_filter(path, values, is_exact=is_exact)
