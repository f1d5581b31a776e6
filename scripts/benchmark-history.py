#!/usr/bin/env python3
"""Times restores and copies of one large tenant, which has a retention, on a running cluster."""

import argparse
import json
import random
import time
import uuid
from typing import Any
from urllib.request import Request, urlopen


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("tenant")
    parser.add_argument("--restores", type=int, default=10)
    parser.add_argument("--copies", type=int, default=3)
    arguments = parser.parse_args()
    tenant = arguments.tenant

    def call_route(method: str, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        with urlopen(Request(f"{arguments.url}/v1/tenants/{path}", data, method=method), timeout=120) as reply:
            return json.load(reply)

    def measure_seconds(route: str, body: dict[str, object]) -> float:
        start_time = time.monotonic()
        call_route("POST", f"{tenant}/{route}", {"request_id": str(uuid.uuid4()), **body})
        return time.monotonic() - start_time

    history = call_route("GET", f"{tenant}/history")
    first_position, last_position = history["earliest_position"], history["position"]
    positions = [random.randint(first_position, last_position) for _ in range(arguments.restores - 1)]
    for position in [*positions, last_position]:
        seconds = measure_seconds("restore", {"position": position})
        row_count = call_route("GET", tenant)["row_count"]
        assert row_count == call_route("GET", f"{tenant}/history/{position}")["row_count"]
        print(f"restore to position {position}, {row_count} rows: {seconds:.2f} s", flush=True)
    for index in range(arguments.copies):
        target = f"{tenant}-copy-{index}"
        seconds = measure_seconds("copy", {"target": target})
        usage = call_route("GET", f"{target}/usage")
        assert usage["row_count"] == row_count
        print(f"copy of {row_count} rows, {usage['stored_bytes'] / 1e9:.2f} GB: {seconds:.2f} s", flush=True)
        call_route("DELETE", f"{target}?purge=true")


if __name__ == "__main__":
    main()
