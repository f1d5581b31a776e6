"""Concurrent clients that delete, recreate and change one tenant while their requests are resent."""

import contextlib
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import lantern_client

from .callers import HttpCaller, SdkCaller
from .client import LONG_TIMEOUT, MAX_ATTEMPT_COUNT, SHORT_TIMEOUT, SharedState
from .load_balancer import LoadBalancer
from .record import Call, Json
from .workload import WORDS

# `sdk-direct` has the URLs of all nodes, and the others that of a load balancer. `http-plain` sends no conditions.
CLIENT_KINDS = ["sdk-direct", "sdk-balanced", "http-conditional", "http-plain"]
STEP_WEIGHTS = {"commit": 6, "recreate": 2, "create": 1, "drop": 2, "pin": 2, "search": 2}
CLIENTS_PER_TENANT = 3
STEP_COUNT = 8
SCAN: Json = {"type": "scan"}


class ResendingClient:
    def __init__(
        self, state: SharedState, kind: str, tenant: str, caller: SdkCaller | HttpCaller, balancer: LoadBalancer | None
    ) -> None:
        self.state = state
        self.kind = kind
        self.tenant = tenant
        self.caller = caller
        self.balancer = balancer

    def record_call(self, kind: str, arguments: Json | None = None, pin_id: str = "") -> Call:
        recorder = self.state.recorder
        call = Call(self.tenant, self.kind, kind, arguments or {}, recorder.get_time(), pin_id=pin_id)
        if self.balancer:
            self.balancer.abandoned_copies = call.abandoned_copies
        self.caller.make_call(call)
        call.end_time = recorder.get_time()
        recorder.record.calls.append(call)
        return call

    def run_step(self, step: str, generator: random.Random) -> None:
        unique_id = f"{generator.getrandbits(48):012x}"
        match step:
            case "commit":
                body = " ".join(generator.choices(WORDS, k=generator.randint(1, 6)))
                fields = {"group": generator.randrange(2), "body": body, "note": 1}
                self.record_call("commit", {"id": unique_id, "fields": fields})
            case "recreate":
                self.record_call("delete")
                self.record_call("create")
            case "pin":
                pin = self.record_call("pin", pin_id=unique_id)
                self.run_step(generator.choice(["commit", "drop", "search"]), generator)
                if pin.has_succeeded():
                    self.record_call("read", {"at_position": pin.reply["position"], "queries": [SCAN]}, unique_id)
                self.record_call("unpin", pin_id=unique_id)
            case "search":
                text = {"field": "body", "query": " ".join(generator.sample(WORDS, 3))}
                search = {"type": "search", "text": text, "limit": 100, "select": []}
                self.record_call("read", {"filter": {"group": generator.randrange(2)}, "queries": [SCAN, search]})
            case _:
                self.record_call(step)
        if self.record_call("read", {"queries": [SCAN]}).is_tenant_missing():
            self.record_call("create")


@contextlib.contextmanager
def open_client(state: SharedState, kind: str, tenant: str, generator: random.Random) -> Iterator[ResendingClient]:
    with contextlib.ExitStack() as stack:
        balancer, urls = None, [node.url for node in state.cluster.nodes]
        if kind != "sdk-direct":
            balancer = LoadBalancer(state.cluster, str(generator.random()), duplicates_requests=kind != "http-plain")
            stack.callback(balancer.close)
            urls = [balancer.url]
        caller: SdkCaller | HttpCaller
        if kind.startswith("sdk"):
            timeout = generator.choice([SHORT_TIMEOUT, 5 * SHORT_TIMEOUT])
            client = lantern_client.Client(
                urls,
                timeout=timeout,
                maintenance_timeout=LONG_TIMEOUT,
                follow_owner=not balancer and generator.random() < 0.5,
            )
            caller = SdkCaller(stack.enter_context(client))
        else:
            caller = HttpCaller(urls[0], is_conditional=kind == "http-conditional")
        yield ResendingClient(state, kind, tenant, caller, balancer)


def run_tenant_clients(state: SharedState, kind: str, steps: list[str], generator: random.Random) -> None:
    """Runs `CLIENTS_PER_TENANT` clients of one `kind` on a new tenant name, for `STEP_COUNT` steps each."""
    tenant = f"{kind}-{generator.getrandbits(48):x}"

    def run_client(client_index: int) -> None:
        client_generator = random.Random(f"{tenant}-{client_index}")
        with open_client(state, kind, tenant, client_generator) as client:
            client.record_call("create")
            for step in client_generator.choices(steps, [STEP_WEIGHTS[step] for step in steps], k=STEP_COUNT):
                client.run_step(step, client_generator)
                if state.stop_flag.wait(0.3 * client_generator.random()):
                    return

    with ThreadPoolExecutor(CLIENTS_PER_TENANT) as executor:
        list(executor.map(run_client, range(CLIENTS_PER_TENANT)))


def read_final_rows(state: SharedState, tenant: str, kind: str) -> None:
    """Reads `tenant` after all late copies have arrived."""
    for _ in range(MAX_ATTEMPT_COUNT):
        caller = HttpCaller(random.choice(state.cluster.nodes).url, is_conditional=False)
        call = ResendingClient(state, kind, tenant, caller, None).record_call("read", {"queries": [SCAN]})
        if call.has_succeeded() or call.is_tenant_missing():
            return
    raise TimeoutError(f"no answer in {MAX_ATTEMPT_COUNT} attempts: {call.format_summary()}")
