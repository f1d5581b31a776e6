"""The JSON objects of the HTTP API, under the same keys."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, Literal, NotRequired, Required, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

Fields: TypeAlias = Mapping[str, Any]
Filter: TypeAlias = Mapping[str, Any]
Vector: TypeAlias = NDArray[np.floating[Any]] | Sequence[float] | str
EdgeDeletion: TypeAlias = Literal["all", "out", "none"]
Metric: TypeAlias = Literal["cosine", "dot", "euclidean"]


class NodeIds(TypedDict):
    ids: Sequence[str]


class QueryReference(TypedDict):
    query: int


Nodes: TypeAlias = str | Sequence[str] | NodeIds | QueryReference


class EdgePattern(TypedDict, total=False):
    source: str
    label: str
    target: str


class VectorField(TypedDict):
    dimensions: int
    metric: NotRequired[Metric]
    type: NotRequired[Literal["f32", "f16"]]


class TextField(TypedDict, total=False):
    language: str


class Schema(TypedDict, total=False):
    vectors: Mapping[str, VectorField]
    text: Mapping[str, TextField]
    cancel_indexing: Sequence[str]


class VectorQuery(TypedDict, total=False):
    """It has either `value`, or the `id` of the row whose vector is searched for."""

    field: Required[str]
    value: Vector
    id: str
    exact: bool
    max_distance: float
    weight: float
    candidates: int


class TextQuery(TypedDict, total=False):
    query: Required[str]
    field: str
    fields: Mapping[str, float]
    match: Literal["any", "all", "phrase"]
    prefix: bool
    fuzzy: bool
    min_score: float
    weight: float
    candidates: int


class LimitPer(TypedDict):
    field: str
    limit: int


class Boost(TypedDict):
    """`half_life` is in the unit of `field`, which for timestamps is seconds."""

    field: str
    origin: float | datetime | str
    half_life: float


class FunctionBoost(TypedDict):
    """The factor 1 + weight * ln(1 + value). `weight` defaults to 1."""

    field: str
    function: Literal["log1p"]
    weight: NotRequired[float]


# `lambda` is a keyword, so this type cannot have the class syntax.
Diversify = TypedDict("Diversify", {"field": str, "lambda": NotRequired[float], "candidates": NotRequired[int]})


class SnippetOptions(TypedDict):
    fields: Sequence[str]
    length: NotRequired[int]


class OrderBy(TypedDict):
    field: str
    direction: NotRequired[Literal["asc", "desc"]]


class TraversalStep(TypedDict, total=False):
    direction: Literal["out", "in", "both"]
    label: str
    edge_filter: Filter
    filter: Filter
    max_depth: int


class RowSelection(TypedDict, total=False):
    select: Sequence[str]
    limit: int


class GetQuery(RowSelection):
    type: Literal["get"]
    ids: Sequence[str]


class SearchQuery(RowSelection, total=False):
    type: Required[Literal["search"]]
    vector: VectorQuery
    text: TextQuery
    filter: Filter
    offset: int
    limit_per: LimitPer
    boost: Boost | FunctionBoost | Sequence[Boost | FunctionBoost]
    diversify: Diversify
    snippets: SnippetOptions
    highlight: Sequence[str]


class ScanQuery(RowSelection, total=False):
    type: Required[Literal["scan"]]
    filter: Filter
    order_by: OrderBy
    cursor: str


class CountQuery(TypedDict, total=False):
    type: Required[Literal["count"]]
    filter: Filter
    group_by: str
    limit: int


class IntervalField(TypedDict):
    field: str
    interval: Literal["hour", "day", "week", "month", "year"]


class AggregateMetric(TypedDict, total=False):
    """Has exactly one key, whose value is a field name."""

    sum: str
    avg: str
    min: str
    max: str
    distinct: str


class AggregateQuery(TypedDict, total=False):
    type: Required[Literal["aggregate"]]
    filter: Filter
    group_by: Sequence[str | IntervalField]
    metrics: Mapping[str, AggregateMetric]
    limit: int
    cursor: str


class EdgesQuery(TypedDict, total=False):
    type: Required[Literal["edges"]]
    source: Nodes
    target: Nodes
    label: str
    edge_filter: Filter
    order_by: OrderBy
    limit: int
    cursor: str


class TraverseQuery(RowSelection):
    type: Literal["traverse"]
    start: Nodes
    steps: Sequence[TraversalStep]
    target: NotRequired[Nodes]
    edges: NotRequired[bool]


class PageRankQuery(RowSelection, total=False):
    """`weight` names a field of the edges. `filter` selects the returned rows, and does not restrict the walks."""

    type: Required[Literal["pagerank"]]
    start: Required[Nodes]
    direction: Literal["out", "in", "both"]
    label: str
    edge_filter: Filter
    weight: str
    filter: Filter
    max_error: float


Query: TypeAlias = (
    GetQuery | SearchQuery | ScanQuery | CountQuery | AggregateQuery | EdgesQuery | TraverseQuery | PageRankQuery
)


class QueryOptions(TypedDict, total=False):
    """The top-level keys of a query request. `linearizable` omits the tracked `min_position`."""

    filter: Filter
    min_position: int
    at_position: int
    at_time: datetime | str
    linearizable: bool
    vector_encoding: Literal["array", "base64"]
    timeout_ms: int
    explain: bool
    allow_stale: bool


class SearchedTenant(TypedDict, total=False):
    """One tenant of `query_tenants`. `filter` hides rows of this tenant, like the top-level filter of `query`."""

    name: Required[str]
    filter: Filter
    min_position: int


class MultiTenantOptions(TypedDict, total=False):
    """`linearizable` omits the tracked positions."""

    linearizable: bool
    vector_encoding: Literal["array", "base64"]
    timeout_ms: int


class Snippet(TypedDict):
    text: str
    highlights: list[list[int]]


class Row(TypedDict):
    id: str
    version: int
    fields: dict[str, Any]
    score: NotRequired[float]
    distance: NotRequired[float]
    highlights: NotRequired[dict[str, list[list[int]]]]
    snippets: NotRequired[dict[str, Snippet]]
    path: NotRequired[list[str]]
    tenant: NotRequired[str]


class Edge(TypedDict):
    source: str
    label: str
    target: str
    fields: dict[str, Any]


class Group(TypedDict):
    """A group of a `count` has `value`, and one of an `aggregate` has `key` and `metrics`."""

    value: NotRequired[Any]
    key: NotRequired[list[Any]]
    count: int
    metrics: NotRequired[dict[str, Any]]


class QueryResult(TypedDict, total=False):
    rows: list[Row]
    edges: list[Edge]
    count: int
    groups: list[Group]
    error_bound: float
    next_cursor: str
    truncated: bool
    # Only a page of `query_pages` has it, if its reply had it.
    stale: bool


class PositionResponse(TypedDict):
    position: int


class ReadCounts(TypedDict):
    rows_read: int
    runs_read: int
    cache_hits: int
    cache_misses: int
    bucket_reads: int
    codes_scanned: int
    fine_codes_read: int
    vectors_read: int
    scan_fallbacks: int


class Explanation(TypedDict):
    """`counts` is absent under a top-level `filter`."""

    total_ms: float
    queue_ms: float
    stages_ms: dict[str, float]
    counts: NotRequired[ReadCounts]


class QueryResponse(PositionResponse):
    results: list[QueryResult]
    stale: NotRequired[bool]
    explain: NotRequired[Explanation]


class MultiTenantResponse(TypedDict):
    positions: dict[str, int]
    results: list[QueryResult]


class CommitResponse(PositionResponse):
    epoch: int
    replayed: bool
    affected: NotRequired[list[int]]


class RequestStatus(TypedDict):
    outcome: Literal["committed", "aborted", "not_seen"]
    position: NotRequired[int]


class InvalidRow(TypedDict):
    id: str
    message: str


class IndexingProgress(TypedDict):
    text: NotRequired[TextField]
    vector: NotRequired[VectorField]
    indexed_row_count: int
    invalid_rows: list[InvalidRow]


class TenantDescription(PositionResponse):
    name: str
    schema: Schema
    epoch: int
    owner: str
    row_count: int
    indexing: dict[str, IndexingProgress]


class Quotas(TypedDict, total=False):
    commits_per_second: int | None
    queries_per_second: int | None
    logical_bytes: int | None


class SettingsUpdate(TypedDict, total=False):
    retention_seconds: int | None
    quotas: Quotas | None


class TenantSettings(TypedDict):
    retention_seconds: int
    quotas: Quotas


class TenantUsage(TypedDict):
    logical_bytes: int
    stored_bytes: int
    history_bytes: int
    row_count: int
    edge_count: int
    commit_count: int
    query_count: int


class DeletedTenant(TypedDict):
    name: str
    deleted_at: str
    restorable_until: str


class TenantList(TypedDict):
    tenants: list[str]
    deleted_tenants: NotRequired[list[DeletedTenant]]
    next_cursor: NotRequired[str | None]


class Pin(PositionResponse):
    id: str
    expires_at: int


class PinnedSnapshot(PositionResponse):
    id: NotRequired[str]
    expires_at: int


class DeletedPin(TypedDict):
    id: str


class DataHolder(TypedDict):
    """Something that still holds data from before a compaction."""

    type: Literal["pin", "cursor", "history", "request"]
    retention_seconds: NotRequired[int]
    id: NotRequired[str]
    position: NotRequired[int]
    expires_at: NotRequired[int]


class HistoryRange(PositionResponse):
    earliest_position: int
    earliest_time: str | None


class Resolution(TypedDict):
    """An operation as it was sent. It became `operations[start:end]` of its change."""

    operation: dict[str, Any]
    start: int
    end: int


class Change(PositionResponse):
    time: str
    request_id: NotRequired[str]
    operations: list[dict[str, Any]]
    resolutions: NotRequired[list[Resolution]]
    preconditions: NotRequired[list[dict[str, Any]]]


class ChangePage(PositionResponse):
    """`position` is the `after` of the next page, and `cursor` its `cursor`."""

    changes: list[Change]
    cursor: NotRequired[str]


class CompactResponse(PositionResponse):
    retained_by: list[DataHolder]


class SnapshotList(TypedDict):
    snapshots: list[PinnedSnapshot]
