# Azure Blob

**Problem.** Lantern ran only on stores with S3's protocol, and Azure has none. The log needs create-only and compare-and-swap PUTs, read-after-write
consistency, and ordered listings from a key. Azure has all of them, and `object_store` has a client for it, so no protocol changes.

| Decision | Options | Choice and reason |
|---|---|---|
| Structure | A second backend; one backend with a trait for the differences | One backend. The connector, the DNS cache, the background refresh of credentials, the clock and the error classification would all have been copied |
| A key segment that ends with a dot, which Azure may remove | Refuse such tenant names; percent-encode the dot; an escape that keeps the order | The last. A backup from S3 may have such a tenant. `%2E` sorts before `-`, so a page of tenants that starts after a cursor would skip or repeat names. A test checks the order of 20,000 keys |
| Telling Azure's response from a gateway's | Parse each kind of body, as for S3; require `x-ms-request-id` | The header, and 201 for a PUT. The S3 checks exist because compatible stores need not send a request id |
| Copies | `Copy Blob`; download and upload | Download and upload. `Copy Blob` may answer before the copy exists, and the library does not poll |
| Bulk deletes | Match results to keys by index; by name | By name. Azure takes 256 keys in a request, and a failed request gives one error for all of them, which shifted the later results |
| Node.js for Azurite | Raise all tests to Node.js 22; a separate installation | A separate one with its own lock file, so that the SDK is still tested on Node.js 20. Under that version npm selects Azurite 3.35, which ignores `startFrom` |

Azure's listings have ETags without quotes, so the backend adds them; the contract suite compares a listing's entry with a HEAD.
The suite's first run found that Azurite answers a range at the end of a blob with an empty 206 instead of 416. `contains_key` of an empty object would have
retried until its timeout, so the backend treats that response as 416.

**Not verified.** Nothing has run against Azure itself, and Azurite keeps final dots, so it cannot show that the escape is needed. The library sends
`startFrom` with the service version 2023-11-03, although Microsoft's SDKs added that parameter later. `check-store` and the start-up probe refuse a store that ignores it.
Only account keys were used end to end. The library sends no upload checksum to Azure, and adding one needs a second signature of the request.
An account with a hierarchical namespace is documented as unsupported, and is not detected.
