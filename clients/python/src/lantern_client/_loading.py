"""The bulk loader: groups records into transactions, and commits several at a time."""

import array
import asyncio
import dataclasses
import uuid
from collections import deque
from collections.abc import Callable, Collection, Generator, Hashable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from decimal import Decimal
from enum import Enum
from typing import TYPE_CHECKING, Any, TypedDict, TypeVar

import numpy as np

from ._load_commits import (
    LoadCommits,
    commit_batch,
    commit_batch_async,
    is_generation_error,
    resolve_failed_loads,
    resolve_failed_loads_async,
)
from ._tables import Records, iterate_records
from ._transaction import Transaction
from .errors import LanternError

if TYPE_CHECKING:
    from ._asynchronous import AsyncTenant
    from ._blocking import Tenant

PendingCommit = TypeVar("PendingCommit", bound=Future[Any] | asyncio.Task[Any])

# A commit waits about 0.1 s for the bucket, so eight of this size in flight carry about 160 MB/s.
BATCH_BYTES = 2 << 20
DEFAULT_CONCURRENCY = 8
MAX_OPERATION_COUNT = 10_000
# A commit that a rate quota refuses is sent again for this many times the client's timeout.
MAX_THROTTLED_CALL_COUNT = 30
EDGE_KEYS = ("source", "label", "target")


@dataclasses.dataclass(frozen=True)
class LoadProgress:
    """The number of leading rows, and of leading edges, that are all saved."""

    row_count: int = 0
    edge_count: int = 0


class LoadError(Exception):
    """A load has stopped at the error in `__cause__`. Some records after those in `progress` may be saved too.

    The commits of `unresolved_request_ids` may still take effect. The next load of this process resolves them.
    """

    def __init__(self, message: str, progress: LoadProgress, unresolved_request_ids: Sequence[str] = ()) -> None:
        super().__init__(message, progress)
        self.progress = progress
        self.unresolved_request_ids = list(unresolved_request_ids)

    def __str__(self) -> str:
        message, progress = self.args
        suffix = f"; unresolved request ids: {self.unresolved_request_ids}" if self.unresolved_request_ids else ""
        return f"{message}; the first {progress.row_count} rows and {progress.edge_count} edges are saved{suffix}"


class LoadOptions(TypedDict, total=False):
    edges: Records
    id_field: str
    concurrency: int
    on_progress: Callable[[LoadProgress], object]


@dataclasses.dataclass
class Batch:
    transaction: Transaction = dataclasses.field(default_factory=Transaction)
    keys: set[Hashable] = dataclasses.field(default_factory=set)
    row_count: int = 0
    edge_count: int = 0


def _pop_id(fields: dict[str, Any], name: str) -> str:
    value = fields.pop(name, None)
    if isinstance(value, Enum):
        value = value.value
    if isinstance(value, Decimal) and value.as_tuple().exponent == 0:
        value = int(value)
    if isinstance(value, bool) or not isinstance(value, str | int | np.integer | uuid.UUID):
        raise ValueError(f"{name!r} must be a string, an integer or a UUID, but is {value!r}")
    return str(value)


def _get_repeat_count(error: BaseException | None) -> int:
    """Returns how many times a commit that ends with `error` may be sent again."""
    if not (isinstance(error, LanternError) and error.details.get("retryable")):
        return 0
    # The other commits can saturate the link for a whole timeout, and the source can block the event loop.
    if error.code == "transport":
        return 1
    # They can also use up a rate quota. One of 0 never admits a commit.
    is_throttled = "quota" in error.details and not error.details["message"].endswith(" of 0")
    return MAX_THROTTLED_CALL_COUNT if is_throttled else 0


class Load:
    """The part of a load that does not depend on how it waits."""

    def __init__(self, rows: Records, vector_fields: Collection[str], options: LoadOptions) -> None:
        if unknown_names := options.keys() - LoadOptions.__optional_keys__:
            raise TypeError(f"load() got unexpected keyword arguments: {sorted(unknown_names)}")
        self.concurrency = options.get("concurrency", DEFAULT_CONCURRENCY)
        if self.concurrency < 1:
            raise ValueError(f"concurrency is {self.concurrency}; it must be at least 1")
        self.progress = LoadProgress()
        self._rows, self._vector_fields, self._options = rows, vector_fields, options

    def schedule_commits(self, start_commit: Callable[[Transaction], PendingCommit]) -> Iterator[PendingCommit]:
        """Yields each commit when the caller must wait for it. Batches that share a key never overlap in time."""
        window: deque[tuple[Batch, PendingCommit]] = deque()

        def finish_oldest() -> Generator[PendingCommit, None, None]:
            batch, commit = window.popleft()
            yield commit
            repeat_count = 0
            while repeat_count < _get_repeat_count(commit.exception()):
                repeat_count += 1
                self.concurrency = max(1, self.concurrency // 2)
                yield from (other_commit for _, other_commit in window)
                yield (commit := start_commit(batch.transaction))
            commit.result()
            row_count, edge_count = self.progress.row_count, self.progress.edge_count
            self.progress = LoadProgress(row_count + batch.row_count, edge_count + batch.edge_count)
            if on_progress := self._options.get("on_progress"):
                on_progress(self.progress)

        for batch in self._iterate_batches():
            while len(window) >= self.concurrency or any(not batch.keys.isdisjoint(sent.keys) for sent, _ in window):
                yield from finish_oldest()
            window.append((batch, start_commit(batch.transaction)))
        while window:
            yield from finish_oldest()

    def _iterate_batches(self) -> Iterator[Batch]:
        batch = Batch()
        row_keys = () if "id_field" in self._options else ("id",)
        for kind, records, add_record in [
            ("row", iterate_records(self._rows, self._vector_fields, row_keys), self._add_row),
            ("edge", iterate_records(self._options.get("edges", ()), (), EDGE_KEYS), self._add_edge),
        ]:
            for index, record in enumerate(records):
                try:
                    add_record(batch, record)
                except (TypeError, ValueError) as error:
                    raise ValueError(f"the {kind} at index {index} is invalid: {error}") from error
                operation_count = batch.row_count + batch.edge_count
                if batch.transaction.byte_count >= BATCH_BYTES or operation_count == MAX_OPERATION_COUNT:
                    yield batch
                    batch = Batch()
        if batch.keys:
            yield batch

    def _add_row(self, batch: Batch, record: Mapping[str, Any]) -> None:
        fields = {**record}
        row_id = _pop_id(fields, self._options.get("id_field", "id"))
        for name in self._vector_fields:
            if isinstance(fields.get(name), list):
                fields[name] = np.frombuffer(array.array("f", fields[name]), dtype=np.float32)
        batch.transaction.upsert(row_id, fields)
        batch.keys.add(row_id)
        batch.row_count += 1

    def _add_edge(self, batch: Batch, record: Mapping[str, Any]) -> None:
        fields = {**record}
        key = _pop_id(fields, "source"), _pop_id(fields, "label"), _pop_id(fields, "target")
        batch.transaction.upsert_edge(*key, fields)
        batch.keys.add(key)
        batch.edge_count += 1


def _create_load_error(error: Exception, load: Load, commits: LoadCommits) -> LoadError:
    commits.record_unknown_outcomes()
    progress = LoadProgress() if is_generation_error(error) else load.progress
    return LoadError(str(error), progress, commits.list_unresolved_ids())


def run_blocking_load(tenant: "Tenant", rows: Records, options: LoadOptions) -> LoadProgress:
    commits = LoadCommits(tenant, tenant._look_up_incarnation())
    load = Load(rows, commits.generation.names, options)
    try:
        resolve_failed_loads(tenant, commits)
        with ThreadPoolExecutor(load.concurrency) as executor:
            for commit in load.schedule_commits(
                lambda transaction: executor.submit(
                    commit_batch, tenant, commits, commits.bind_transaction(transaction)
                )
            ):
                wait([commit])
    except Exception as error:
        raise _create_load_error(error, load, commits) from error
    finally:
        commits.record_unknown_outcomes()
    return load.progress


async def run_async_load(tenant: "AsyncTenant", rows: Records, options: LoadOptions) -> LoadProgress:
    commits = LoadCommits(tenant, await tenant._look_up_incarnation())
    load = Load(rows, commits.generation.names, options)
    tasks: list[asyncio.Task[Any]] = []

    def start_commit(transaction: Transaction) -> asyncio.Task[Any]:
        for task in [task for task in tasks if task.done()]:
            tasks.remove(task)
            # This marks a failure as retrieved, so that asyncio does not log it.
            task.exception()
        tasks.append(asyncio.create_task(commit_batch_async(tenant, commits, commits.bind_transaction(transaction))))
        return tasks[-1]

    try:
        await resolve_failed_loads_async(tenant, commits)
        for commit in load.schedule_commits(start_commit):
            await asyncio.wait([commit])
    except Exception as error:
        await asyncio.gather(*tasks, return_exceptions=True)
        raise _create_load_error(error, load, commits) from error
    finally:
        for task in tasks:
            task.cancel()
        commits.record_unknown_outcomes()
    return load.progress
