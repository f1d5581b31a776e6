"""Errors. The class of an error says what the caller can assume about a commit, over all attempts of the call."""

from collections.abc import Mapping
from typing import Any, ClassVar, Literal

Outcome = Literal["refused", "aborted", "unknown"]


class LanternError(Exception):
    """The failure of a call, after all of its retries.

    It describes the last attempt, or the one before it if the call's timeout interrupted the last.

    Attributes:
        code: The API's error code, or `transport` if the attempt got no valid reply.
        details: The whole `error` object, with keys such as `current_version`.
        request_id: The id of the failed call, for `resolve`.
        trace_id: The id under which the node logged the attempt.
    """

    outcome: ClassVar[Outcome]

    def __init__(self, details: Mapping[str, Any], request_id: str | None = None, trace_id: str | None = None) -> None:
        super().__init__(details, request_id, trace_id)
        self.code: str = details["code"]
        self.message: str = details["message"]
        self.details = {**details, "outcome": self.outcome}
        self.request_id = request_id
        self.trace_id = trace_id

    def __str__(self) -> str:
        suffix = f" (request_id {self.request_id!r}, outcome {self.outcome})" if self.request_id else ""
        return f"{self.code}: {self.message}{suffix}"


class RefusedError(LanternError):
    """No attempt of this call wrote anything."""

    outcome = "refused"


class AbortedError(LanternError):
    """The request id has failed permanently. A new transaction needs a new id."""

    outcome = "aborted"


class UnknownOutcomeError(LanternError):
    """The commit may be saved. Commit the same transaction again, or resolve `request_id`."""

    outcome = "unknown"
