"""SDK calls that are saved but unanswered, and are repeated after the tenant has changed."""

import contextlib
import threading
from collections.abc import Callable, Iterator

import lantern_client

from .client import LONG_TIMEOUT, SHORT_TIMEOUT, Client
from .lifecycle import SCAN, build_upsert
from .load_balancer import GATEWAY_TIMEOUT, LoadBalancer, Request, Response, forward_request


class ReplyDroppingProxy(LoadBalancer):
    """Drops the reply to the first successful change, and calls `change_tenant` before it answers or resends."""

    def __init__(self, client: Client, change_tenant: Callable[[], object], resends_request: bool) -> None:
        super().__init__(client.state.cluster, "", duplicates_requests=False)
        self.client, self.change_tenant, self.resends_request = client, change_tenant, resends_request
        self.lock = threading.Lock()
        self.has_dropped_reply = False
        self.drops_retries = False

    def forward_once(self, request: Request) -> Response:
        return forward_request(self.client.choose_node(0), request, LONG_TIMEOUT) or GATEWAY_TIMEOUT

    def route_request(self, request: Request) -> Response:
        with self.lock:
            if self.has_dropped_reply and self.drops_retries:
                return GATEWAY_TIMEOUT
            response = self.forward_once(request)
            if self.has_dropped_reply or request.method == "GET" or response.status >= 300:
                return response
            self.change_tenant()
            self.has_dropped_reply = True
            return self.forward_once(request) if self.resends_request else GATEWAY_TIMEOUT

    def wait_for_dropped_reply(self) -> bool:
        """Waits for the request in progress. Returns False if a fault kept every attempt from succeeding."""
        with self.lock:
            return self.has_dropped_reply


def get_call_outcome(make_call: Callable[[], object]) -> str:
    try:
        make_call()
    except lantern_client.LanternError as error:
        return error.outcome
    return "succeeded"


class LostReplyClient(Client):
    def create_incarnation(self, name: str) -> int:
        """Deletes `name` if it exists, creates it with a retention and one row, and returns that row's position."""
        self.send_conditionally(name, "DELETE", "")
        self.send_conditionally(name, "PUT", "")
        self.send_conditionally(name, "PUT", "/settings", {"retention_seconds": 86_400})
        return self.commit_row(name)

    def commit_row(self, name: str) -> int:
        commit = build_upsert(self.create_request_id(), "a", {})
        return int(self.send_conditionally(name, "POST", "/commit", commit).reply["position"])

    def read_results(self, name: str) -> object:
        read = self.send_until_answered(name, "POST", "/query", SCAN)
        return read.reply.get("results", read.get_error("code"))

    @contextlib.contextmanager
    def open_tenant(
        self, name: str, change_tenant: Callable[[], object], resends_request: bool = False
    ) -> Iterator[tuple[lantern_client.Tenant, ReplyDroppingProxy]]:
        with (
            contextlib.closing(ReplyDroppingProxy(self, change_tenant, resends_request)) as proxy,
            lantern_client.Client(
                [proxy.url], timeout=SHORT_TIMEOUT, maintenance_timeout=SHORT_TIMEOUT, follow_owner=False
            ) as sdk_client,
        ):
            yield sdk_client.get_tenant(name), proxy

    def repeat_commit(self, name: str) -> None:
        def recreate_tenant() -> None:
            self.send_conditionally(name, "DELETE", "")
            self.send_conditionally(name, "PUT", "")

        self.send_conditionally(name, "PUT", "")
        transaction = lantern_client.Transaction()
        transaction.upsert("resent", {})
        with self.open_tenant(name, recreate_tenant, resends_request=True) as (tenant, proxy):
            get_call_outcome(lambda: tenant.commit(transaction))
            if proxy.wait_for_dropped_reply():
                self.record_observation("lost-reply", f"the scan of {name}", self.read_results(name), [[{"rows": []}]])

    def repeat_pin(self, name: str) -> None:
        self.send_conditionally(name, "PUT", "")
        with self.open_tenant(name, lambda: self.commit_row(name)) as (tenant, proxy):
            get_call_outcome(tenant.pin_snapshot)
            if proxy.wait_for_dropped_reply():
                pins = self.send_until_answered(name, "GET", "/snapshots").reply["snapshots"]
                self.record_observation("lost-reply", f"the pin count of {name}", len(pins), [1])

    def change_named_pin(self, name: str, method: str) -> None:
        self.send_until_answered(name, method, "/pins/named", headers={"Idempotency-Key": self.create_request_id()})

    def repeat_pin_change(self, name: str, make_call: Callable[[lantern_client.Tenant], object], method: str) -> None:
        """Sends `method`, the opposite of `make_call`, before that call and again before its repetition."""
        self.send_conditionally(name, "PUT", "")
        self.change_named_pin(name, method)
        resends_request = self.random.random() < 0.5
        with self.open_tenant(name, lambda: self.change_named_pin(name, method), resends_request) as (tenant, proxy):
            get_call_outcome(lambda: make_call(tenant))
            if proxy.wait_for_dropped_reply():
                pins = self.send_until_answered(name, "GET", "/snapshots").reply["snapshots"]
                self.record_observation("lost-reply", f"the pin count of {name}", len(pins), [int(method == "PUT")])

    def repeat_pin_creation(self, name: str) -> None:
        self.repeat_pin_change(name, lambda tenant: tenant.create_pin(pin_id="named"), "DELETE")

    def repeat_pin_deletion(self, name: str) -> None:
        self.repeat_pin_change(name, lambda tenant: tenant.delete_pin("named"), "PUT")

    def repeat_restore(self, name: str) -> None:
        position = self.create_incarnation(name)
        change_tenant = self.random.choice([self.commit_row, self.create_incarnation])
        with self.open_tenant(name, lambda: change_tenant(name)) as (tenant, proxy):
            self.repeat_call(name, proxy, lambda: tenant.restore(position=position, request_id="repeated"))

    def repeat_copy(self, name: str) -> None:
        self.create_incarnation(name)
        target = f"{name}-target"
        with self.open_tenant(name, lambda: self.send_conditionally(target, "DELETE", "")) as (tenant, proxy):
            self.repeat_call(target, proxy, lambda: tenant.copy(target, request_id="repeated"))

    def repeat_call(self, name: str, proxy: ReplyDroppingProxy, make_call: Callable[[], object]) -> None:
        """Calls `make_call` without a reply, again after the change of `name`, and again without a reachable node."""
        proxy.drops_retries = True
        outcomes = [get_call_outcome(make_call)]
        if not proxy.wait_for_dropped_reply():
            return
        expected = self.read_results(name)
        proxy.drops_retries = False
        outcomes.append(get_call_outcome(make_call))
        self.record_observation("lost-reply", f"the scan of {name}", self.read_results(name), [expected])
        if outcomes[-1] != "succeeded":
            proxy.close()
            outcomes.append(get_call_outcome(make_call))
        allowed = [["unknown", "succeeded"], 3 * ["unknown"]]
        self.record_observation("lost-reply", f"the list of outcomes on {name}", outcomes, allowed)

    def run_repetitions(self) -> None:
        for kind in ("restore", "copy", "pin", "commit", "pin_creation", "pin_deletion"):
            if not self.state.stop_flag.is_set():
                name = f"repeated-{kind}-{self.random.getrandbits(48):x}"
                getattr(self, f"repeat_{kind}")(name)
                self.send_conditionally(name, "DELETE", "?purge=true")
