"""A restore and a copy above 32 MiB, where the change feed needs a cursor and the copy is cleaned after its reply."""

import base64
import zlib
from typing import Any

from .client import LONG_TIMEOUT, MAX_ATTEMPT_COUNT, Client, SharedState
from .history import LARGE_FEED_TENANT, HistoryClient, HistoryTenant
from .record import Exchange, Json

ROW_IDS = [f"large:{index:03}" for index in range(500)]
CONTENT_LENGTH = 100_000
BATCH_SIZE = 20


def replace_long_strings(value: Any) -> Any:
    """Returns a copy of `value` with a checksum for each string of `CONTENT_LENGTH` characters."""
    if isinstance(value, dict):
        return {key: replace_long_strings(item) for key, item in value.items()}
    if isinstance(value, list):
        return [replace_long_strings(item) for item in value]
    return zlib.crc32(value.encode()) if isinstance(value, str) and len(value) == CONTENT_LENGTH else value


class LargeRowClient(Client):
    def send(self, *arguments: Any, **keywords: Any) -> Exchange:
        exchange = super().send(*arguments, **keywords)
        exchange.request, exchange.reply = map(replace_long_strings, (exchange.request, exchange.reply))
        return exchange

    def load_large_rows(self, name: str) -> Json:
        """Commits 50 MB that compress to no less than 37.5 MB. Returns each row's fields, as recorded."""
        rows: Json = {}
        for start in range(0, len(ROW_IDS), BATCH_SIZE):
            operations = []
            for row_id in ROW_IDS[start : start + BATCH_SIZE]:
                content = base64.b64encode(self.random.randbytes(CONTENT_LENGTH // 4 * 3)).decode()
                operations.append({"op": "upsert", "id": row_id, "fields": {"kind": "large", "content": content}})
                rows[row_id] = replace_long_strings(operations[-1]["fields"])
            self.send_until_answered(name, "POST", "/commit", self.build_commit(operations))
        return rows

    def create_unused_copy(self) -> str:
        """Copies a tenant whose only run holds a deleted row with a marker, and returns that tenant's name."""
        marker = f"ERASE{self.random.getrandbits(64):016x}"
        source, target = f"{marker.lower()}-source", f"{marker.lower()}-copy"
        self.send_conditionally(source, "PUT", "")
        marker_row = {"op": "upsert", "id": "marker", "fields": {"marker": marker}}
        self.send_until_answered(source, "POST", "/commit", self.build_commit([marker_row]))
        self.state.unused_copies[target] = self.load_large_rows(source)
        self.send_until_answered(source, "POST", "/compact")
        self.send_until_answered(source, "POST", "/commit", self.build_commit([{"op": "delete", "id": "marker"}]))
        status = self.send_until_answered(source, "POST", "/copy", {"request_id": "copy", "target": target}).status
        self.record_observation("copy", f"the status of the copy to {target}", status, [200, 201])
        self.state.deleted_markers.append(marker)
        return source

    def read_unused_copies(self) -> None:
        for name, expected in self.state.unused_copies.items():
            actual = {}
            for start in range(0, len(ROW_IDS), BATCH_SIZE):
                query = {"type": "get", "ids": ["marker", *ROW_IDS[start : start + BATCH_SIZE]]}
                read = self.send_until_answered(name, "POST", "/query", {"queries": [query]})
                actual |= {
                    row["id"]: row["fields"] for result in read.reply.get("results", []) for row in result["rows"]
                }
            row_ids = [row_id for row_id in actual | expected if actual.get(row_id) != expected.get(row_id)]
            self.record_observation("copy", f"the list of differing rows of {name}", row_ids, [[]])


class LargeFeedClient(LargeRowClient, HistoryClient):
    def run_restore_and_feed(self) -> None:
        """Changes all large rows, restores a position that has them, and reads the feed to its end."""
        self.send_commit(self.generate_commit())
        position = self.state.positions[self.tenant.name]
        if field := self.random.choice([None, "content", "body"]):
            self.send_change("DELETE", f"/fields/{field}", {}, "history-drop")
        if field != "content":
            self.send_commit(self.build_commit([{"op": "delete_where", "filter": {"kind": "large"}}]))
        self.send_commit(self.generate_commit())
        self.send_restore({"position": position}, "")
        for _ in range(MAX_ATTEMPT_COUNT):
            if not self.read_feed_page():
                return
            if self.tenant.feed_cursor:
                self.send_commit(self.generate_commit())
                self.state.stop_flag.wait(2 * self.random.random())
        self.record_observation("feed", "the cursor after the last allowed page", self.tenant.feed_cursor, [])


def create_large_feed_tenant(state: SharedState, seed: int) -> LargeFeedClient:
    tenant = HistoryTenant(LARGE_FEED_TENANT, marker="", feed_cursor="")
    client = LargeFeedClient(state, f"{seed}-large-feed", LONG_TIMEOUT, tenant)
    client.create_incarnation()
    client.load_large_rows(tenant.name)
    tenant.feed_position = state.positions[tenant.name]
    return client
