"""The rules by which the LangChain and LlamaIndex stores share a tenant with each other and with other rows.

The id of a document or node is that of its row. Each kind of store has an *owner filter*, which matches its rows and no
row of another kind. Every write goes through `StoreWriter`, which tests that filter inside the commit. So a store
neither replaces nor deletes another's row, even one that was written a moment earlier.
"""

import contextlib
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

from ._blocking import Tenant
from ._load_commits import LoadCommits, commit_batch, resolve_failed_loads
from ._transaction import Transaction
from .errors import LanternError
from .types import Filter, Row, ScanQuery

MAX_ID_COUNT = 10_000
# A commit has up to 10,000 operations, and the first one of an upsert tests the owner filter.
MAX_UPSERT_COUNT = 9_999

# The owner filters of LlamaIndex's vector store and of its property graph store.
VECTOR_NODE_ROWS: Filter = {"node._node_type": {"$exists": True}}
GRAPH_NODE_ROWS: Filter = {
    "node_type": {"$in": ["entity", "chunk"]},
    **{name: {"$exists": True} for name in ("label", "text", "properties")},
}
LLAMA_INDEX_ROWS: Filter = {"$or": [VECTOR_NODE_ROWS, GRAPH_NODE_ROWS]}
# A LangChain store writes the name of its vector field to this field of each row, where a drop does not remove it.
OWNER_FIELD = "_langchain_store"


class ForeignRowError(ValueError):
    """A commit has written nothing, because one of its ids belongs to a row that fails the owner filter."""


def has_llama_index_fields(fields: Mapping[str, Any]) -> bool:
    """Returns whether a row with `fields` and a text could match `LLAMA_INDEX_ROWS`."""
    is_vector_node = isinstance(fields.get("node"), Mapping) and "_node_type" in fields["node"]
    is_graph_node = fields.get("node_type") in ("entity", "chunk") and fields.keys() >= {"label", "properties"}
    return is_vector_node or is_graph_node


def exclude_other_stores(vector_field: str) -> Filter:
    """Returns the filter that rejects the rows of LlamaIndex, and those of LangChain stores with another vector field.

    The owner filter of a LangChain store is this one together with the presence of its text field. Several stores
    share a row that has no `OWNER_FIELD`, or that has been given a vector for each of them.
    """
    return {
        "$not": LLAMA_INDEX_ROWS,
        "$or": [{OWNER_FIELD: vector_field}, {OWNER_FIELD: {"$exists": False}}, {vector_field: {"$exists": True}}],
    }


def match_orphaned_rows(vector_fields: Collection[str], position: int) -> Filter:
    """Returns the filter of the rows of LangChain stores whose vector field is no longer among `vector_fields`.

    A store with another vector field may be their successor after a change of the model, or may be unrelated. So it
    replaces and deletes such a row only if a call names its id.

    `vector_fields` are those at `position`. A later row never matches, since its field may have been declared since.
    """
    return {
        "$not": LLAMA_INDEX_ROWS,
        "$version": {"$lte": position},
        OWNER_FIELD: {"$exists": True, "$nin": sorted(vector_fields)},
        **{name: {"$exists": False} for name in vector_fields},
    }


def collect_ids(ids: Iterable[str]) -> list[str]:
    """Returns the distinct `ids` in their order."""
    if isinstance(ids, str):
        raise TypeError(f"ids is a string, {ids!r}, expected a list")
    return list(dict.fromkeys(ids))


def split_ids(ids: Iterable[str]) -> Iterator[list[str]]:
    """Yields the distinct `ids` in lists that one query can take."""
    distinct_ids = collect_ids(ids)
    return (distinct_ids[start : start + MAX_ID_COUNT] for start in range(0, len(distinct_ids), MAX_ID_COUNT))


def reject_arguments(names: Iterable[str]) -> None:
    if unknown_names := sorted(names):
        raise TypeError(f"unexpected keyword arguments: {', '.join(unknown_names)}")


def read_rows(tenant: Tenant, filter: Filter, ids: Iterable[str] | None, select: Sequence[str] | None) -> list[Row]:
    """Returns the rows that match `filter` and, unless that is `None`, have one of `ids`.

    A `select` of `None` returns every field but the vectors.
    """
    filters = [filter] if ids is None else [_restrict_filter(filter, batch) for batch in split_ids(ids)]
    scan: ScanQuery = {"type": "scan", "limit": MAX_ID_COUNT}
    if select is not None:
        scan["select"] = select
    pages = (page for filter in filters for page in tenant.query_pages({**scan, "filter": filter}))
    return [row for page in pages for row in page["rows"]]


def sample_rows(tenant: Tenant, filter: Filter, limit: int, select: Sequence[str] = ()) -> list[Row]:
    """Returns up to `limit` of the rows that match `filter`."""
    return tenant.query({"type": "scan", "filter": filter, "select": select, "limit": limit})["results"][0]["rows"]


def count_rows(tenant: Tenant, filter: Filter) -> int:
    return tenant.query({"type": "count", "filter": filter})["results"][0]["count"]


class StoreWriter:
    """The commits of one call of a store. They carry a load ticket, so none takes effect after a later call's."""

    def __init__(self, tenant: Tenant) -> None:
        self._tenant = tenant
        self.commits = LoadCommits(tenant, tenant._look_up_incarnation())
        resolve_failed_loads(tenant, self.commits)

    def upsert_rows(
        self, owner_filter: Filter, rows: Sequence[tuple[str, Mapping[str, Any]]], request_id: str | None = None
    ) -> None:
        """Commits up to `MAX_UPSERT_COUNT` ids with their fields, or raises `ForeignRowError`."""
        foreign_rows = _restrict_filter({"$not": owner_filter}, [row_id for row_id, _ in rows])
        # With `max_rows=0` this deletes nothing, and a match aborts the commit.
        transaction = Transaction(request_id).delete_where(foreign_rows, max_rows=0)
        for row_id, fields in rows:
            transaction.upsert(row_id, fields)
        try:
            self._commit_transaction(transaction)
        except LanternError as error:
            if not (error.outcome == "aborted" and "max_rows is 0" in str(error)):
                raise
            subject = "an id"
            # The token may lack the `read` scope, and the row may be gone by now.
            with contextlib.suppress(LanternError, IndexError):
                subject = f"the id {sample_rows(self._tenant, foreign_rows, 1)[0]['id']!r}"
            advice = "use another id, or give this store a tenant of its own"
            raise ForeignRowError(f"{subject} belongs to a row that is not this store's; {advice}") from error

    def commit_barrier(self, filter: Filter) -> None:
        """Precedes the reads that select what to delete. A late commit of a failed call is then visible or refused."""
        # This deletes nothing, but an owner that runs release 0.3.0 needs `filter` to refuse such commits.
        self._commit_transaction(Transaction().delete_where(_restrict_filter(filter, [])))

    def delete_rows(self, filter: Filter, ids: Iterable[str]) -> None:
        """Deletes the rows among `ids` that match `filter`, which includes the owner filter, with their edges."""
        batches = list(split_ids(ids))
        # A commit deletes edges, so it would change what a traversal in the filter of the next one reaches.
        filters = [filter if len(batches) == 1 else self._resolve_traversals(filter, batch) for batch in batches]
        for batch, batch_filter in zip(batches, filters, strict=True):
            selection = _restrict_filter(batch_filter, batch)
            self._commit_transaction(Transaction().delete_where(selection, max_rows=len(batch)))

    def mark_rows(self, filter: Filter, fields: Mapping[str, Any]) -> int:
        """Sets `fields` in the rows that match `filter`, and returns their count."""
        self.commit_barrier(filter)
        ids = [row["id"] for row in read_rows(self._tenant, filter, None, [])]
        batches = list(split_ids(ids))
        while batches:
            batch = batches.pop()
            selection = _restrict_filter(filter, batch)
            try:
                self._commit_transaction(Transaction().patch_where(selection, fields, max_rows=len(batch)))
            except LanternError as error:
                # A patch of few rows rewrites them, so large ones can exceed the size of a commit.
                if error.code != "limit_exceeded" or len(batch) == 1:
                    raise
                batches += [batch[::2], batch[1::2]]
        return len(ids)

    def delete_edges(self, keys: Sequence[tuple[str, str, str]]) -> None:
        """Each key has the source, the label and the target of one edge."""
        for start in range(0, len(keys), MAX_ID_COUNT):
            transaction = Transaction()
            for source, label, target in keys[start : start + MAX_ID_COUNT]:
                transaction.delete_edges(source=source, label=label, target=target)
            self._commit_transaction(transaction)

    def _resolve_traversals(self, filter: Filter, ids: list[str]) -> Filter:
        """Replaces each `$reachable` in `filter` with those of `ids` that it matches now."""
        resolved = dict(filter)
        if "$not" in filter:
            resolved["$not"] = self._resolve_traversals(filter["$not"], ids)
        for key in filter.keys() & {"$and", "$or"}:
            resolved[key] = [self._resolve_traversals(member, ids) for member in filter[key]]
        if "$reachable" not in filter:
            return resolved
        rows = read_rows(self._tenant, {"$reachable": resolved.pop("$reachable")}, ids, [])
        reached_ids = [row["id"] for row in rows]
        return _restrict_filter(resolved, reached_ids) if resolved else {"$id": {"$in": reached_ids}}

    def _commit_transaction(self, transaction: Transaction) -> None:
        try:
            commit_batch(self._tenant, self.commits, self.commits.bind_transaction(transaction))
        finally:
            self.commits.record_unknown_outcomes()


def _restrict_filter(filter: Filter, ids: list[str]) -> Filter:
    return {"$and": [{"$id": {"$in": ids}}, filter]}
