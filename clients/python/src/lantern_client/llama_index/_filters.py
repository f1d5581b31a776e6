"""Converts LlamaIndex's metadata filters to Lantern's."""

from typing import Any

from llama_index.core.vector_stores.types import FilterCondition, FilterOperator, MetadataFilter, MetadataFilters

from ..types import Filter

OPERATORS = {
    FilterOperator.EQ: "$eq",
    FilterOperator.CONTAINS: "$eq",
    FilterOperator.NE: "$ne",
    FilterOperator.GT: "$gt",
    FilterOperator.GTE: "$gte",
    FilterOperator.LT: "$lt",
    FilterOperator.LTE: "$lte",
    FilterOperator.IN: "$in",
    FilterOperator.ANY: "$in",
    FilterOperator.NIN: "$nin",
}


def convert_filters(filters: MetadataFilters | MetadataFilter, prefix: str) -> Filter:
    """`prefix` is the field of a row that holds the metadata. An empty list of filters matches every row."""
    if isinstance(filters, MetadataFilter):
        return _convert_condition(f"{prefix}.{filters.key}", filters.operator, filters.value)
    members = [convert_filters(member, prefix) for member in filters.filters]
    if not members:
        return {}
    if filters.condition == FilterCondition.NOT:
        return {"$not": {"$or": members}}
    return {"$or" if filters.condition == FilterCondition.OR else "$and": members}


def _convert_condition(path: str, operator: FilterOperator, value: Any) -> Filter:
    values = value if isinstance(value, list) else [value]
    if operator == FilterOperator.IS_EMPTY:
        return {"$or": [{path: {"$exists": False}}, {path: {"$in": [None, "", []]}}]}
    if operator == FilterOperator.ALL:
        return {"$and": [{path: {"$exists": True}}, *({path: element} for element in values)]}
    if operator not in OPERATORS:
        raise ValueError(f"the filter operator {operator.value!r} is not supported; use the mode text_search")
    return {path: {OPERATORS[operator]: values if OPERATORS[operator] in ("$in", "$nin") else value}}
