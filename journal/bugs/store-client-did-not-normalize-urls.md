# A node did not start if its endpoint had an uppercase letter

**Found by** a model tester of [the store's new HTTP client](../transfer-progress.md), before its release. The store answered `SignatureDoesNotMatch`. A proxy's password with `@` or `^` failed too.

**Cause.** `reqwest` had normalized each URL, as the signer does. Hyper sends it as it was typed.

**Fix.** The client normalizes the URL of each request and of the proxy with the same library. A tunnel has its `User-Agent` again.

**Tests.** `host_header_is_in_lower_case` and `proxy_gets_its_credentials_with_a_tunnel_for_tls_and_else_an_absolute_url`.
