"""Tenants that declare their text and vector fields after rows use them, so that they are indexed in place."""

import time

from .client import MAX_ATTEMPT_COUNT
from .model import list_declared_fields
from .workload import SCHEMA, Workload

INDEXED_PREFIX = "indexed-"


class IndexingClient(Workload):
    def load_unindexed_tenant(self) -> str:
        """Creates a tenant without a schema, with rows in two runs and in the log, and returns its name."""
        tenant = f"{INDEXED_PREFIX}{self.random.getrandbits(48):x}"
        self.send_until_answered(tenant, "PUT", "")
        self.create_accounts(tenant)
        for batch_index in range(3):
            if batch_index:
                self.send_until_answered(tenant, "POST", "/checkpoint")
            operations = [operation for _ in range(15) for operation in self.generate_operations()]
            upserts = [operation for operation in operations if operation["op"].startswith("upsert")]
            self.send_until_answered(tenant, "POST", "/commit", self.build_commit(upserts))
        self.state.recorder.record.indexed_tenants.append(tenant)
        return tenant

    def wait_for_activation(self, tenant: str) -> None:
        """Commits and searches until no declaration is pending. Both must be pending or active at all times."""
        for _ in range(MAX_ATTEMPT_COUNT):
            self.send_until_answered(tenant, "POST", "/commit", self.generate_commit())
            self.send(tenant, "POST", "/query", self.generate_query(tenant))
            description = self.send_until_answered(tenant, "GET", "").reply
            pending_fields = sorted(description.get("indexing", {}))
            fields = sorted([*pending_fields, *list_declared_fields(description["schema"])])
            self.record_observation("indexing", f"the list of fields of {tenant}", fields, [["body", "embedding"]])
            if not pending_fields:
                break
            time.sleep(0.2)
        self.record_observation("indexing", f"the last list of pending fields of {tenant}", pending_fields, [[]])

    def run_indexing(self) -> None:
        tenant = self.load_unindexed_tenant()
        self.send_conditionally(tenant, "PUT", "", SCHEMA)
        self.wait_for_activation(tenant)
