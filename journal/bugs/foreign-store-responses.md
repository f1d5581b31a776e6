# A gateway's response counted as the store's

**Found by** a model tester who reviewed the S3 client, with a proxy in front of the store.

**How it showed.**

- For 0.7 s the proxy answered every request with 303 to a static page. 25 of 25 commits that were acknowledged meanwhile were missing after a takeover.
- A listing with status 200 and an `Error` or HTML body counted as an empty last page. `backup` wrote 1,000 of 1,050 tenants and exited 0.
- `backup` refused a prefix that held only the directory marker `prod/`.
- By reading: any 404 whose body contained `NoSuchKey` counted as a missing key, also one that only repeated a tenant of that name.

**Cause.** `object_store` follows redirects, so a PUT became a GET, whose 200 and ETag were returned as the PUT's. Its listing parser checks neither
the root element nor `IsTruncated`. Its paths drop a final `/`, so the marker was listed as the key `prod`.

**Fix.** The backend has its own HTTP client, which follows no redirect. One layer above it checks every response that reports an outcome:

| Response | Counts only if |
|---|---|
| 2xx to a PUT | It has an ETag and no body, is not 202, and its checksum, if any, is the payload's |
| 2xx to a GET or HEAD | It has an ETag and is not `text/html` |
| 2xx to a listing | It is a complete `ListBucketResult` with `IsTruncated`, and with a token if that is true |
| 2xx to a copy or a bulk delete | It has that operation's root element. A copy may have none; it is confirmed by reading |
| 404, 412, 416 | It is an S3 error document, and for a missing key its `Code` is `NoSuchKey` |

Anything else is an error with an unknown outcome. The 412 was the same mistake elsewhere: `create_unique` takes "exists" for "stored", and a static
file server answers `If-None-Match: *` with 304 or 412. A listing omits keys outside its prefix, which removes the marker.

**Tests.** `lantern-bucket/src/s3/foreign_response_tests.rs`; all seven failed before the fix. An older test expected a 412 without a body to be a
failed precondition, and two used the bare body `NoSuchKey`; they now send S3's documents.

**Cost.** No further request. A listing's body is parsed twice; that was not measured. Of `object_store`'s client variables, the proxy settings,
`AWS_ALLOW_INVALID_CERTIFICATES` and `AWS_USER_AGENT` still apply; its timeout, pool and HTTP/2 variables, which the manual never named, do not.
An endpoint that worked only through a 307 or 308 must be replaced by its target.

**Rejected.** Wrapping `object_store`'s client and comparing the final URL cannot see a 303 to the same URL, and sends the request on before it can object.
Requiring `x-amz-request-id` would refuse stores that do not send it. A gateway that answers a PUT with 200, an ETag and no body is
therefore still indistinguishable from a store.
