# A store's constructor replaced a declaration

**Found** by a model tester who had not written the code. A LlamaIndex store changed a pending `german` field to `english`. LangChain's store changed a pending f16 field to f32, and failed with `schema_conflict` on an active one.

**Cause.** The LlamaIndex stores ignored `indexing`. LangChain's store copied two settings by name, and `type` was newer than that code.

**Fix.** `StoreSchema.declare_fields` serves all stores. It starts from the whole declaration, pending or active, and sends only a change. Other dimensions than the pending ones are an error.

**Tests.** `test_store_keeps_the_declarations_of_the_tenant` and `test_other_dimensions_do_not_replace_a_pending_declaration` failed before the fix.

**Cost.** The first constructor of a tenant sends one more request.
