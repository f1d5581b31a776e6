# A proxy received the pod's token

**Symptom.** With `HTTP_PROXY` set, a node sent its request for container credentials through that proxy, with the pod's token in `Authorization`.
A proxy that cannot reach the link-local endpoint also left the node without credentials. A review that compared the client's settings with botocore's found it.

**Cause.** Requests to the store use Lantern's own HTTP client, but the credential provider was built with the default client of `object_store`, which applies the proxy settings to every URL.

**Fix.** Providers get Lantern's client too. The provider's kind decides about the proxy: a token service (STS, Microsoft Entra) uses it, and the endpoint of a
container or a machine never does. Excluding the endpoint's host through `NO_PROXY` was rejected: the store may have the same host, as it has in tests, and Azure's endpoint has several names.

Lantern's client does not enforce the `allow_http` option, which had kept a web identity token from an `http://` URL. The new connector checks it.
The same client now reads `AWS_CA_BUNDLE`, so a token service behind a private authority works.

**Tests.** `request_for_container_credentials_bypasses_the_proxy` and `store_with_a_private_authority_needs_the_ca_bundle` failed before the fix.
`request_for_a_web_identity_passes_the_proxy_and_needs_tls` passed before and after it. The Azure path shares the connector, and has no test with a proxy.
