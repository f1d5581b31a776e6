"""The concurrent clients of the long-lived tenants. Each `run_*` method is one iteration of a client's loop."""

import threading
import time
from collections import deque

from .client import PADDING_OPERATIONS, Client, SharedState
from .cluster import Node
from .record import Json

SCHEMA = {"vectors": {"embedding": {"dimensions": 4, "metric": "euclidean"}}, "text": {"body": {"language": "none"}}}
CHUNK_IDS = [f"chunk:{index:02}" for index in range(20)]
ACCOUNT_IDS = [f"account:{index}" for index in range(6)]
INITIAL_BALANCE = 100
WORDS = ["ash", "birch", "cedar", "elm", "fir", "oak"]
CHUNK_SCAN: Json = {"type": "scan", "filter": {"kind": "chunk"}, "select": ["*"]}
RECEIPT_SCAN: Json = {"type": "scan", "filter": {"kind": "receipt"}, "limit": 5000}
BALANCE_QUERY: Json = {"type": "get", "ids": [*ACCOUNT_IDS, "counter", "totals"]}
SEARCH_PAGES_LABEL = "pages-search-"
UNPINNED_PAGES_LABEL = SEARCH_PAGES_LABEL + "unpinned-"


class Workload(Client):
    def __init__(self, state: SharedState, seed: str, timeout: float) -> None:
        super().__init__(state, seed, timeout)
        self.settled_requests: deque[tuple[str, Json]] = deque(maxlen=2000)

    def choose_tenant(self) -> str:
        record = self.state.recorder.record
        tenants = [tenant for tenant in record.tenants if tenant not in record.large_tenants]
        return self.random.choices(tenants, [1 / (rank + 1) ** 1.5 for rank in range(len(tenants))])[0]

    def create_tenant(self, tenant: str) -> None:
        self.send_until_answered(tenant, "PUT", "", SCHEMA)
        self.create_accounts(tenant)

    def create_accounts(self, tenant: str) -> None:
        rows: dict[str, Json] = {row_id: {"kind": "account", "balance": INITIAL_BALANCE} for row_id in ACCOUNT_IDS}
        rows["counter"] = {"kind": "counter", "value": 0}
        operations = [{"op": "upsert", "id": row_id, "fields": fields} for row_id, fields in rows.items()]
        self.send_until_answered(tenant, "POST", "/commit", self.build_commit(operations))

    def generate_fields(self) -> Json:
        return {
            "group": self.random.randrange(5),
            "body": " ".join(self.random.choices(WORDS, k=self.random.randint(1, 6))),
            "embedding": [self.random.randint(-20, 20) for _ in range(4)],
            f"note{self.state.note_index}": self.random.getrandbits(32),
        }

    def generate_operations(self) -> list[Json]:
        row_id, target = self.random.choices(CHUNK_IDS, k=2)
        fields = self.generate_fields()
        name = self.random.choice(list(fields))
        edge = {"source": row_id, "label": self.random.choice(["cites", "next"]), "target": target}
        where = {"filter": {"group": self.random.randrange(5)}, "max_rows": self.random.choice([3, 1000])}
        edge_mode = self.random.choice(["all", "out", "none"])
        upsert: list[Json] = [
            {"op": "upsert", "id": row_id, "fields": fields | {"kind": "chunk"}},
            {"op": "upsert_edge", **edge, "fields": {"stamp": self.random.getrandbits(32)}},
        ]
        updates: Json = {key: {"tags": self.random.sample(WORDS, 2)} for key in ("add", "remove")}
        updates["increment"] = {"views": self.random.randint(1, 1000)}
        alternatives: list[list[Json]] = [
            # Nothing replaces this row, so a lost or repeated increment shows in every later read.
            [
                {"op": "patch", "id": "totals", "set": {"kind": "totals"}, **updates, "create": True},
                {"op": "patch_where", **where, **updates},
            ],
            [{"op": "patch", "id": row_id, "set": {name: fields[name]}}],
            [{"op": "patch", "id": row_id, "set": {"kind": "chunk"}, "unset": [name], "create": True}],
            [{"op": "delete", "id": row_id, "edges": edge_mode}],
            [{"op": "delete_edges", self.random.choice(["source", "target"]): row_id, "label": edge["label"]}],
            [{"op": "patch_where", **where, "set": {name: fields[name]}}],
            [{"op": "delete_where", **where, "edges": edge_mode}],
        ]
        return upsert if self.random.random() < 0.6 else self.random.choice(alternatives)

    def generate_commit(self) -> Json:
        group_count = self.random.randint(1, 3)
        return self.build_commit([operation for _ in range(group_count) for operation in self.generate_operations()])

    def generate_query(self, tenant: str) -> Json:
        queries = [
            CHUNK_SCAN,
            BALANCE_QUERY,
            {"type": "edges"},
            {"type": "count", "filter": {"kind": "receipt"}},
            {"type": "count", "filter": {"kind": "chunk"}, "group_by": "group"},
            {"type": "traverse", "start": {"ids": CHUNK_IDS[:3]}, "steps": [{"direction": "in"}], "select": []},
        ]
        text = {"field": "body", "query": " ".join(self.random.sample(WORDS, 2))}
        vector = {"field": "embedding", "value": self.generate_fields()["embedding"]}
        queries += [
            {"type": "search", "limit": 50, "select": []} | side for side in ({"text": text}, {"vector": vector})
        ]
        modes: list[Json] = [{}, {"min_position": 0}, {"min_position": self.state.positions.get(tenant, 0)}]
        return self.random.choice(modes) | {"queries": queries}

    def submit_commit(self, tenant: str, request: Json) -> None:
        """Sends `request`, at times racing with its duplicates or its resolve; then retries, resolves or gives up."""
        resolve_body = {"request_id": request["request_id"]}
        races = [[], [("/commit", request)] * 2, [("/resolve", resolve_body)]]
        threads = [
            threading.Thread(target=self.send, args=(tenant, "POST", route, body))
            for route, body in self.random.choices(races, [85, 10, 5])[0]
        ]
        for thread in threads:
            thread.start()
        exchange = self.send(tenant, "POST", "/commit", request)
        for thread in threads:
            thread.join()
        if exchange.status <= 0 or exchange.get_error("retryable"):
            reaction = self.random.choice(["retry", "resolve", "abandon"])
            if reaction == "abandon":
                return
            if reaction == "resolve":
                self.send_until_answered(tenant, "POST", "/resolve", resolve_body)
            exchange = self.send_until_answered(tenant, "POST", "/commit", request)
        self.settled_requests.append((tenant, request))
        if self.random.random() < 0.15:
            self.send(tenant, "POST", "/query", self.generate_query(tenant))

    def run_writer(self) -> None:
        self.submit_commit(self.choose_tenant(), self.generate_commit())
        if self.settled_requests and self.random.random() < 0.15:
            tenant, request = self.random.choice(self.settled_requests)
            match self.random.randrange(3):
                case 0:
                    self.send(tenant, "POST", "/commit", dict(reversed(request.items())))
                case 1:
                    self.send(tenant, "GET", f"/requests/{request['request_id']}")
                case _:
                    other_content = self.generate_commit() | {"request_id": request["request_id"]}
                    self.send(tenant, "POST", "/commit", other_content, label="reuse")

    def run_bulk_writer(self) -> None:
        self.submit_commit(self.choose_tenant(), self.build_commit(self.generate_operations() + PADDING_OPERATIONS))

    def run_transaction(self) -> None:
        """Reads, then transfers between accounts or increments the counter on condition that nothing changed."""
        tenant = self.choose_tenant()
        read = self.send(tenant, "POST", "/query", {"min_position": 0, "queries": [BALANCE_QUERY]})
        if read.status != 200:
            return
        rows = {row["id"]: row for row in read.reply["results"][0]["rows"]}
        payer, payee = self.random.sample(ACCOUNT_IDS, 2)
        amount = self.random.randint(1, 30)
        transfer = [(payer, "balance", -amount), (payee, "balance", amount)]
        changes = self.random.choice([transfer, [("counter", "value", 1)]])
        operations = [
            {"op": "patch", "id": row_id, "set": {name: rows[row_id]["fields"][name] + delta}}
            for row_id, name, delta in changes
        ]
        preconditions = [{"id": row_id, "version": rows[row_id]["version"]} for row_id, _, _ in changes]
        if self.random.random() < 0.2:
            preconditions = [{"position": read.reply["position"]}]
        self.submit_commit(tenant, self.build_commit(operations, preconditions))

    def run_reader(self) -> None:
        tenant = self.choose_tenant()
        self.send(tenant, "POST", "/query", self.generate_query(tenant))

    def run_cursor(self) -> None:
        query = self.random.choice([CHUNK_SCAN, {"type": "edges"}]) | {"limit": 4}
        self.read_pages(self.choose_tenant(), query, {}, self.random.random())

    def read_search_pages(self, tenant: str, options: Json, page_interval: float) -> bool:
        """Reads a search's pages by `offset` at one position, and returns whether each was answered with 200."""
        label = f"{SEARCH_PAGES_LABEL if options else UNPINNED_PAGES_LABEL}{self.random.getrandbits(64):x}"
        search = self.random.choice(self.generate_query(tenant)["queries"][-2:]) | {"limit": 4}
        if "vector" in search and options:
            # After a takeover, only an exact ranking is guaranteed to stay the same.
            search["vector"]["exact"] = True
        for offset in range(0, len(CHUNK_IDS) + search["limit"] + 1, search["limit"]):
            request = options | {"queries": [search | {"offset": offset}]}
            page = self.send_until_answered(tenant, "POST", "/query", request, label)
            if page.status != 200 or len(page.reply["results"][0]["rows"]) < search["limit"]:
                break
            options = {"at_position": page.reply["position"]} | options
            self.state.stop_flag.wait(page_interval)
        return page.status == 200

    def run_search_pages(self) -> None:
        """Pages without a pin, whose snapshot may expire only with a change of the tenant's epoch."""
        tenant = self.choose_tenant()
        epoch = self.send_until_answered(tenant, "GET", "").reply["epoch"]
        if not self.read_search_pages(tenant, {}, self.random.random()):
            has_changed = self.send_until_answered(tenant, "GET", "").reply["epoch"] > epoch
            self.record_observation("search-pages", f"a change of {tenant}'s epoch at an expiry", has_changed, [True])

    def run_snapshot(self) -> None:
        tenant = self.choose_tenant()
        pin = self.send(tenant, "POST", "/snapshots", {"ttl_seconds": 3600})
        if pin.status == 200:
            options = {"at_position": pin.reply["position"]}
            self.read_pages(tenant, CHUNK_SCAN | {"limit": 4}, options, 3 * self.random.random())
            self.read_search_pages(tenant, options, self.random.random())
            query = options | {"queries": self.generate_query(tenant)["queries"]}
            self.send_until_answered(tenant, "POST", "/query", query)
            self.send(tenant, "DELETE", f"/snapshots/{pin.reply['position']}")

    def run_maintenance(self) -> None:
        tenant = self.choose_tenant()
        route = self.random.choice(["/checkpoint", "/checkpoint", "/compact", "/warm", "/fields"])
        if route != "/fields":
            self.send(tenant, "POST", route)
        elif self.send(tenant, "DELETE", f"/fields/note{self.state.note_index}").status != 200:
            # The checker ignores a field whose drop has no known position, so writers move on to another.
            self.state.note_index += 1

    def run_sparse_step(self, tenant: str) -> None:
        """Mixes single operations with maintenance, so that many runs lack rows, edges, vectors or postings."""
        route = self.random.choices(["/commit", "/query", "/checkpoint", "/compact"], [60, 15, 20, 5])[0]
        body = self.generate_query(tenant) if route == "/query" else {}
        if route == "/commit":
            operation = self.random.choice(self.generate_operations())
            body = {"request_id": self.create_request_id(), "operations": [operation]}
        self.send_until_answered(tenant, "POST", route, body)

    def send_probe(self, tenant: str) -> None:
        """Commits through a node without a fault; the gaps between acknowledgements measure availability."""
        self.send(tenant, "POST", "/commit", self.build_commit([]), "probe", self.choose_node(impaired_probability=0))

    def start_burst(self, node: Node) -> list[threading.Thread]:
        """Sends a commit and two reads for each tenant to `node`, without waiting for the replies."""
        threads = []
        for tenant in self.state.recorder.record.tenants:
            requests = [("/query", self.generate_query(tenant)) for _ in range(2)]
            for route, body in [*requests, ("/commit", self.generate_commit())]:
                threads.append(threading.Thread(target=self.send, args=(tenant, "POST", route, body, "", node)))
        for thread in threads:
            thread.start()
        time.sleep(0.02)
        return threads
