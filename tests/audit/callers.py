"""Makes a `Call` through the Python SDK or through plain HTTP, and stores its outcomes and its reply."""

import lantern_client

from .cluster import send_single_request
from .lifecycle import TEXT_SCHEMA, build_upsert
from .record import Call, Json

HTTP_TIMEOUT = 30
MAX_HTTP_ATTEMPT_COUNT = 3


class SdkCaller:
    def __init__(self, client: lantern_client.Client) -> None:
        self.client = client

    def make_call(self, call: Call) -> None:
        """Commits the same transaction once more after an `UnknownOutcomeError`, as the manual advises."""
        tenant, arguments = self.client.get_tenant(call.tenant), call.arguments
        transaction = lantern_client.Transaction()
        if call.kind == "commit":
            transaction.upsert(arguments["id"], arguments["fields"])
        options = {key: value for key, value in arguments.items() if key != "queries"}
        invoke_method = {
            "create": lambda: tenant.put_schema(TEXT_SCHEMA),
            "delete": tenant.delete,
            "drop": lambda: tenant.drop_field("note"),
            "commit": lambda: tenant.commit(transaction),
            "pin": lambda: tenant.create_pin(pin_id=call.pin_id),
            "unpin": lambda: tenant.delete_pin(call.pin_id),
            "read": lambda: tenant.query(*arguments["queries"], **options),
        }[call.kind]
        for _ in range(2 if call.kind == "commit" else 1):
            try:
                call.reply = invoke_method()
                call.outcomes.append("succeeded")
            except lantern_client.LanternError as error:
                call.reply = {"error": error.details}
                call.outcomes.append(error.outcome)
            if call.outcomes[-1] != "unknown":
                return


class HttpCaller:
    """With `is_conditional`, it sends the conditional headers and retries. Otherwise it sends each request once."""

    def __init__(self, url: str, is_conditional: bool) -> None:
        self.url = url
        self.is_conditional = is_conditional

    def make_call(self, call: Call) -> None:
        row_id = call.arguments.get("id", "")
        method, route, body = {
            "create": ("PUT", "", TEXT_SCHEMA),
            "delete": ("DELETE", "", {}),
            "drop": ("DELETE", "/fields/note", {}),
            "commit": ("POST", "/commit", build_upsert(row_id, row_id, call.arguments.get("fields", {}))),
            "pin": ("PUT", f"/pins/{call.pin_id}", {}),
            "unpin": ("DELETE", f"/pins/{call.pin_id}", {}),
            "read": ("POST", "/query", call.arguments),
        }[call.kind]
        headers = self.fetch_conditions(call) if self.is_conditional and call.kind != "read" else {}
        if headers is None:
            call.outcomes.append("refused")
            return
        outcome = "refused"
        for _ in range(MAX_HTTP_ATTEMPT_COUNT if self.is_conditional else 1):
            if self.send_attempt(call, method, route, body, headers):
                outcome = "succeeded"
                break
            if call.get_error("outcome") != "refused":
                outcome = call.get_error("outcome") or "unknown"
            if call.get_error("retryable") is False:
                break
        call.outcomes.append(outcome)

    def send_attempt(self, call: Call, method: str, route: str, body: Json, headers: Json) -> bool:
        path = f"/v1/tenants/{call.tenant}{route}"
        status, call.reply = send_single_request(self.url, method, path, body, HTTP_TIMEOUT, headers)
        return status in (200, 201)

    def fetch_conditions(self, call: Call) -> Json | None:
        """Returns the conditional headers, or None if the lookup fails."""
        if self.send_attempt(call, "GET", "/generation", {}, {}):
            incarnation, generation = call.reply["incarnation"], call.reply["drop_generation"]
        elif call.kind == "create" and call.get_error("next_incarnation") is not None:
            incarnation, generation = call.get_error("next_incarnation"), 0
        else:
            return None
        return {"Lantern-Incarnation": incarnation, "Lantern-Drop-Generation": generation}
