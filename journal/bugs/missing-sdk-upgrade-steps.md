# Three upgrade steps were missing or wrong

**Found by** a model tester of the clients, which ran programs for `4e462dd` against this release. The changelog now has each step. No code changed, so there is no new test.

| Program | Now | Why it stays |
|---|---|---|
| A released SDK's `unpin_snapshot`, in another client than the one that pinned | Succeeds, and leaves the pin. The changelog said that it fails | Its request equals that of [a holder without an id](unpin-of-other-holders.md), which must remove no other pin, and must succeed when repeated |
| `load(pq.read_table(export).to_pandas())` | `LoadError` | The frame has lost the column types, so JSON columns would be stored as strings |
| `as_retriever(verbose=True)` | `TypeError` in the search | Ignoring unknown arguments would also ignore a misspelled `filter` |
