# The console accepted a token that can open no page

**Found by** a model tester who had not written the code, in a browser. A token that is limited to rows led to five tabs with an error.

**Cause.** The console took every 403 of the cluster status for a token that reads tenants.

**Fix.** After that 403, which proves that the token is valid, it reads the token's scopes. Without `read`, it returns to the sign-in page and names that scope.

**Test.** `test_token_that_can_open_no_page_is_refused_at_sign_in`.
