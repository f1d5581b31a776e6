#!/usr/bin/env python3
"""Times restores and copies of one large tenant, on a running cluster that was started with `--retention`."""

import argparse
import random
import time

from lantern_client import Client


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("tenant")
    parser.add_argument("--restores", type=int, default=8)
    parser.add_argument("--copies", type=int, default=3)
    arguments = parser.parse_args()
    client = Client(arguments.url, timeout=120)
    tenant = client.get_tenant(arguments.tenant)
    last_position = tenant.describe()["position"]
    # The last tenth of a tenant that was loaded in order has nearly all of its rows.
    positions = [random.randint(last_position * 9 // 10, last_position) for _ in range(arguments.restores - 1)]
    for position in [*positions, last_position]:
        start_time = time.monotonic()
        tenant.restore(position=position)
        seconds = time.monotonic() - start_time
        row_count = tenant.describe()["row_count"]
        assert row_count == tenant.describe_at(position)["row_count"]
        print(f"restore to position {position}, {row_count} rows: {seconds:.2f} s", flush=True)
    for index in range(arguments.copies):
        copy = client.get_tenant(f"{arguments.tenant}-copy-{index}")
        start_time = time.monotonic()
        tenant.copy(copy.name)
        seconds = time.monotonic() - start_time
        usage = copy.get_usage()
        assert usage["row_count"] == tenant.describe()["row_count"]
        print(f"copy of {usage['row_count']} rows, {usage['stored_bytes'] / 1e9:.2f} GB: {seconds:.2f} s", flush=True)
        copy.delete(purge=True)


if __name__ == "__main__":
    main()
