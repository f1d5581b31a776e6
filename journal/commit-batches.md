# Independent commits in one request

## Problem

One Python core made 1,350 commits a second, so a peak of 25,000 needed 19 cores. Most of that was the HTTP request of each commit.

## The route

| Question | Chosen | Not built, and why |
|---|---|---|
| Who parses a commit | Its owner, as before. The receiving node only finds where each member ends | Parsing the batch would spend the receiver's I/O threads on other tenants' JSON, and one bad commit would fail all |
| Where a body is split | On the I/O thread, with a yield every 128 KiB | The CPU queue needs a tenant, which is unknown before the split. `serde_json` cannot yield inside a value |
| The conditional headers | Keys of each commit. The headers are refused | Ignoring them would silently drop a condition |
| The owner and the status of each commit | Two arrays beside `results` | Extra keys in a result would make it differ from the usual reply |
| The deadline | It counts from the arrival of the batch | Counting from the start of each commit would extend it under overload |
| Metrics | Each commit counts under the route `commit` | The alerts would not see the SDKs' commits |
