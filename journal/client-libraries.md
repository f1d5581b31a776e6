# Client libraries: transport, shared logic and encoding cost

## Leaving a paused node

A paused node accepts connections and never answers. The Rust client first detected that with HTTP/2 pings. The options for Python and
TypeScript, of which only the last was built:

| Option | Verdict |
|---|---|
| A fixed timeout for each attempt | No value fits both a commit and a `compact` that runs for minutes |
| HTTP/2 with pings | Python's standard library and aiohttp have no HTTP/2, and some load balancers speak only HTTP/1.1 |
| HTTP/1.1, and a `/healthz` probe after each second without a reply | Chosen. A call that returns within a second sends no probe |

The price is a connection for each concurrent request, capped at 256 in the asynchronous clients. Behind a load balancer the probe can
reach another node, so the balancer's own health check has to remove a paused one.

The Rust client now uses the probe too, because a default nginx does not accept HTTP/2 without negotiation. Falling back to HTTP/1.1 after
a failed HTTP/2 attempt was rejected, since that attempt's outcome would be unknown.

## Row ids in errors

The SDKs add the row's id to a node's `operations[230]`, from the body that they sent. The node does not add it, because it stores the message
of an aborted commit, and the id would then outlive a purge.

## Refused or unknown

An error may say `refused` only if no byte of any attempt has left. Libraries blur that in two ways:

- aiohttp repeats a `PUT` or `DELETE` on a broken connection without telling the caller. The client switches that off through a
  private attribute, as there is no public setting. Commits are `POST`s and do not depend on it.
- The first version classified by exception type. A deadline that passes while connecting raises the same `TimeoutError` as one that
  passes after sending, so a call to a closed port could end as `unknown`. The clients now record when a request gets its connection.

## The error after a deadline

The deadline often falls inside a retry. That attempt's timeout then replaced the real cause, such as an untrusted certificate or
`overloaded`, in all three clients. They now keep the error before it, with the outcome of all attempts. Node.js timers can fire
just before `performance.now()` reaches the deadline, so the TypeScript client tests the type of the cause instead of the clock.

## One definition for blocking and asyncio Python

Each API method builds a description of its call, and one state machine without I/O does routing, backoff and classification. A
descriptor type gives the method its return type, a value or a coroutine, by the class of the instance. Only the send loop, the paging
loop and the transport exist twice. Running the asyncio client on a background thread would be less code, but would not survive `fork`.

## JSON that changes meaning silently

Both orjson and `JSON.stringify` write NaN as `null`. `JSON.stringify` also drops `undefined`, which turns the permission filter
`{groups: undefined}` into `{}`, and that matches every row. Both clients reject such values. Node.js 20 does not show a reviver the
digits of a number, so a reply that contains a run of 16 digits takes a slower path that produces `bigint`.

## Cost of large requests

Small calls cost 0.3 to 2 ms of CPU in all clients. The worst gap was 1,000 rows (5.2 MB): about 50 ms, where copying the bytes takes
under 1 ms. The steps were timed alone, in ms of CPU for 1,000 rows, on a saturated machine; a repeat of one step could differ twofold.

| Step | Before | After | Change |
|---|---|---|---|
| Python, base64 encoding | 8.6 | 1.3 | pybase64 (SIMD) |
| Python, base64 decoding | 19.8 | 3.3 | pybase64, straight into a `bytearray` |
| Python, the NaN check | 7.6 | not timed alone | Walks the input. The wrong guess was that searching the output for `null` first would be nearly free |
| Python, joining the operations | 8.7 | 0.2 | They are appended to one `bytearray`, which moves one copy into the build step |
| Python, the whole build step | 42 | 5 | The above, and `orjson.Fragment` for base64, which skips escaping |
| TypeScript, build to bytes | 35 | 17 | A `Buffer` for each operation instead of one 5 MB string |

End to end, old and new alternating, client CPU in ms for each of three runs:

| Call | Client | Old | New |
|---|---|---|---|
| Commit 1,000 rows | Python, blocking | 48, 51, 52 | 24, 20, 17 |
| | Python, asyncio | 43, 56, 54 | 25, 22, 19 |
| | TypeScript | 39, 46, 47 | 30, 34, 31 |
| Scan 1,000 rows | Python, blocking | 31, 26, 43 | 17, 17, 21 |
| | Python, asyncio | 37, 40, 35 | 17, 15, 22 |
| | TypeScript (code unchanged) | 46, 55, 52 | 37, 52, 43 |

The TypeScript scan is now the largest cost. UTF-8 decoding (6), parsing with the long-integer search (7) and vector decoding (5)
explain under half of it; the rest was not profiled.

## Following the owner

Sending a request straight to the node in `Lantern-Owner` saves one hop. It is off by default in every client, because a node's
own URL can be unreachable behind a load balancer. `lantern bench` has it on, and `--no-follow-owner` measures the difference.

## Arrays outside vector fields

Every array of floats was sent as base64, which any other field stored as text. A marker in the commit would be atomic, but released nodes
refuse unknown keys, and the values would already be rounded to f32. A list is right in every field, so base64 is now used only for the
`vector_fields` of the incarnation lookup. That adds a request only to commits with other arrays.

The cached list was stale once another client dropped a field. A commit with base64 now sends the drop generation of its list, and the
sequencer refuses a new request id if a field was dropped since. The SDK then sends lists, under the same id: if an earlier copy has
committed, the fingerprint is computed with the vector fields of its position, so the retry is a replay. Decoding base64 on the server for
any field that once was a vector was rejected, since a later text in that field could be valid base64.
