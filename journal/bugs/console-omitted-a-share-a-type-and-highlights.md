# The console omitted a share of 0, a vector's type and nested highlights

**Found by** a model tester who had not written the code, in a browser.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An idle tenant used "%" of its quota | Mantine's `Group` drops falsy children, such as 0 | The text is in an element | `test_idle_tenant_uses_0_percent_of_its_rate_quota` |
| The list did not tell `f16` from `f32` | The badge lacked the type | It has it | `test_tenant_list_shows_the_type_of_each_vector_field` |
| A match in a nested field or an array had no highlight | Only top-level strings were marked | Each string takes its part of its path's ranges | `test_search_highlights_nested_fields_and_arrays` |
