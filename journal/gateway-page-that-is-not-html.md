# A gateway's page that is not HTML is reported as corruption (open)

**Found by** a model tester of the history's fixes. While a gateway answered with status 200, an ETag and JSON, an intact tenant reported `corruption`, and a
plain `DELETE` advised `purge=true`. No commit was lost.

**Cause.** The validation of a read rejects only `text/html`, so the page is decoded as the manifest.

**Not fixed,** and no fix was tried. Rejecting more content types is unsafe: objects are stored without one, so a store or a copying tool chooses it, and an intact bucket could
become unreadable. A sound fix passes the type on to the decoders, which report undecodable content of a foreign type as `unavailable`.

**Test.** `static_json_page_is_not_read_as_a_manifest` is expected to fail.
