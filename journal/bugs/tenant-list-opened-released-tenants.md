# The console's list opened released tenants

**Found by** a model tester who had not written the code, in a browser. Five pages opened 100 tenants.

**Cause.** The list described each tenant, which needs an owner.

**Fix.** It reads the usage first, which opens nothing, and describes a tenant only if an owner has answered that.

**Cost.** A released tenant's row has no fields and no position.

**Test.** `test_listed_tenants_stay_released`.
