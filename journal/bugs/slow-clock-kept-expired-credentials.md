# A slow clock kept expired credentials in use

**Symptom.** With a clock 10 minutes slow, a node committed nothing for 302 s after its credentials had expired, and sent 56,046 rejected requests. S3 accepts an offset of 15 minutes.

**Cause.** `object_store` compares the expiry with the local clock, and nothing can empty its cache.

**Fix.** When the store reports an expired token, the backend builds a new provider, at most once in 5 s, and the next request starts the fetch. The old credential stays until the new one has
arrived, so a false report during an outage of the endpoint fails no request. A fetch of the replaced provider that ends later is discarded.

Correcting the expiry with the store's clock would avoid the rejected requests altogether, but the provider does not expose the expiry.

**Test.** `token_that_the_store_reports_as_expired_is_replaced` failed before the fix.
