# One tenant's batches got those of another refused

**Found by** a model tester who had not written the code. While one tenant uploaded batches slowly, 11 to 27 of 435 small batches of a quiet tenant got 429.

**Cause.** An arriving batch was charged to its token's prefix, so all tenants of an application had one share. Searches of several tenants did the same.

**Fix.** Such a body is charged to the first tenant that its first chunk names, if the token covers that tenant. The SDKs write the name first. A body without such a name keeps the token's account.
A batch that mixes tenants is still refused as a whole when its first tenant is above its share.

**Test.** `unfinished_uploads_of_one_tenant_leave_memory_for_the_requests_of_another`. On the old code, its search got 429; its batch happened to fit in that run.
