"""The clients of the large tenants, which together exceed the caches.

They open no cursor and pin no snapshot, because a tenant with either is not moved.
"""

import itertools

from .corpus import PASSAGE_PREFIX, TEXT_FIELD, VECTOR_FIELD
from .record import Json
from .workload import Workload

# A run of this many vectors is clustered, and is large enough to be read by range.
PASSAGE_COUNT = 9000
LOAD_BATCH_SIZE = 3000
DIMENSION_COUNT = 16
TOPIC_COUNT = 4
# With this many random bytes in each initial passage, a tenant exceeds a quarter of a cache and gets cache homes.
ATTACHMENT_BYTES = 600
TENANTS_WITH_ATTACHMENTS = ("large-0", "large-1")
TERMS = [f"w{index}" for index in range(3000)]
CUMULATIVE_TERM_WEIGHTS = list(itertools.accumulate(1 / (rank + 5) for rank in range(len(TERMS))))
PASSAGE_SCHEMA = {
    "vectors": {VECTOR_FIELD: {"dimensions": DIMENSION_COUNT, "metric": "euclidean"}},
    "text": {TEXT_FIELD: {"language": "none"}},
}
PASSAGE_SCAN: Json = {"type": "scan", "filter": {"kind": "passage"}, "select": ["*"], "limit": 5000}


class LargeWorkload(Workload):
    """Adds passages to every commit and every query of `Workload`."""

    def choose_tenant(self) -> str:
        return self.random.choice(self.state.recorder.record.large_tenants)

    def create_tenant(self, tenant: str) -> None:
        super().create_tenant(tenant)
        self.send_until_answered(tenant, "PUT", "", PASSAGE_SCHEMA)
        for start in range(0, PASSAGE_COUNT, LOAD_BATCH_SIZE):
            operations = [self.generate_passage(index) for index in range(start, start + LOAD_BATCH_SIZE)]
            if tenant in TENANTS_WITH_ATTACHMENTS:
                for operation in operations:
                    operation["fields"]["attachment"] = self.random.randbytes(ATTACHMENT_BYTES).hex()
            self.send_until_answered(tenant, "POST", "/commit", self.build_commit(operations))
        self.send_until_answered(tenant, "POST", "/checkpoint")

    def generate_text(self, term_count: int) -> str:
        return " ".join(self.random.choices(TERMS, cum_weights=CUMULATIVE_TERM_WEIGHTS, k=term_count))

    def generate_vector(self) -> list[int]:
        return [value % 64 for value in self.random.randbytes(DIMENSION_COUNT)]

    def generate_passage(self, index: int) -> Json:
        fields = {
            "kind": "passage",
            "topic": self.random.randrange(TOPIC_COUNT),
            TEXT_FIELD: self.generate_text(self.random.randint(3, 20)),
            VECTOR_FIELD: self.generate_vector(),
        }
        return {"op": "upsert", "id": f"{PASSAGE_PREFIX}{index}", "fields": fields}

    def generate_operations(self) -> list[Json]:
        operations = super().generate_operations()
        for index in self.random.sample(range(PASSAGE_COUNT), 4):
            upsert = self.generate_passage(index)
            changes = {name: upsert["fields"][name] for name in ("kind", TEXT_FIELD)}
            patch = {"op": "patch", "id": upsert["id"], "set": changes, "create": True}
            delete = {"op": "delete", "id": upsert["id"], "edges": "none"}
            operations += self.random.choices([upsert, patch, delete], [85, 10, 5])
        return operations

    def generate_query(self, tenant: str) -> Json:
        request = super().generate_query(tenant)
        topic = {"topic": self.random.randrange(TOPIC_COUNT)}
        match = self.random.choice(["any", "any", "all", "phrase"])
        text = {"field": TEXT_FIELD, "query": self.generate_text(4 if match == "any" else 2), "match": match}
        vector = {"field": VECTOR_FIELD, "value": self.generate_vector(), "exact": self.random.random() < 0.2}
        search = {"type": "search", "limit": 5, "select": ["*"]} | self.random.choice([{}, {"filter": topic}])
        row_ids = [f"{PASSAGE_PREFIX}{index}" for index in self.random.sample(range(PASSAGE_COUNT), 3)]
        request["queries"] += [
            search | {"text": text},
            search | {"vector": vector},
            {"type": "get", "ids": row_ids, "select": ["*"]},
            {"type": "count", "filter": {"kind": "passage"} | topic},
        ]
        return request
