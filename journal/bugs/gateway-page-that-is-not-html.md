# A gateway's page that is not HTML was reported as corruption

**Found by** a model tester of the history's fixes. While a gateway answered with status 200, an ETag and JSON, an intact tenant reported `corruption`, and a
plain `DELETE` advised `purge=true`. No commit was lost.

**Cause.** The validation of a read rejected only `text/html`, so the page was decoded as the manifest.

**Fix.** A read is `unavailable` if its key is that of a binary object, its content type is text, JSON or XML, and its body has no control character. The type alone would not do:
objects are stored without one, so a copying tool may choose any. The body alone would hide an object that was overwritten with text.

**Tests.** `static_json_page_is_not_read_as_a_manifest` was an expected failure. `read_fails_only_if_type_and_content_are_text_and_the_object_is_binary` has the other cases.

**Cost.** An object that someone overwrites with text *and* a text type gives `unavailable` instead of `corruption`, as with HTML before. A page without such a type still looks like damage.
