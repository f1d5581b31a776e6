# Tokens and traffic between nodes

## Token signatures

Ed25519 would keep signing keys off the nodes. But a node already holds credentials for the whole
bucket, so a node that can also sign tokens exposes nothing more. HS256 needs one file, and every JWT
library can issue it. Verified tokens are cached for each version of the key file, and the expiry is
checked on every use.

## Authenticating peers

| Option | Result |
|---|---|
| Forward the client's token | Probes and moves have no client. A token could also expire between the hops |
| Mutual TLS | Leaves a cluster without TLS open, and needs client certificates |
| A token signed with a key from the key file | Fails with `--no-auth`, and during a rotation |
| A secret in the bucket | Chosen. No configuration, and whoever can read it can already read the data. It also keeps a node of another cluster on a reused address from answering |

Peers use three HTTP/2 connections, by message size. With one, a failure probe could queue behind a
32 MiB forwarded commit and cause a false takeover. This was reasoned, not measured.

`openssl req -x509` marks a certificate as an authority, and rustls refuses such a certificate as a
leaf. A node therefore accepts a peer whose leaf equals its own, before it tries the chain.

## The console under tokens

Only the two health routes may be open, and a browser cannot send a bearer token for a page. The
console's files ask for Basic authentication with the token as the password. A browser then sends it
by itself, so the origin check runs with tokens too.

That was version 0.1. The browser's prompt could neither give the reason of a refusal nor sign out, so the
[new console](console.md) has a sign-in page. Its static files are open, and Basic authentication is gone.
