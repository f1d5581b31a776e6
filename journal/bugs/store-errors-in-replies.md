# The store's error body reached a tenant's client

**Found by** a model tester who reviewed the S3 client.

**How it showed.** A proxy answered the GET of a run with an `InvalidToken` document that repeated the session token. The query's 503 had that
whole body and the bucket's URL.

**Cause.** `BackendError` kept the error of `object_store`, which prints the URL and the body, and every API error is made from its text.

**Fix.** The backend converts each error where it arises, so no later layer has anything to leak. A response becomes its status and its `Code`, if that
is a single identifier. A transport error becomes its innermost cause, such as "Connection refused". The same holds for the per-key errors of
a bulk delete, the 404 of a conditional PUT, and the errors of a credential endpoint.

**Test.** `errors_have_the_status_and_code_but_no_body_or_url`, which failed before the fix.

**Cost.** Logs and the command line no longer have the store's `Message` or request id.
