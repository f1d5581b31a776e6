# Stale lists and inexact values in the console

A model tester found these in a browser. Each test is in `tests/test_console.py`, and failed in Chromium before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| **Undo…** hid newer commits, which its command removes | The list was loaded once | The link reloads the list, and the panel polls the tenant's position | `test_undo_shows_the_commits_since_the_list_was_loaded` |
| Tenant names never refreshed | Their query had no interval | The page polls it every 2 s | `test_tenant_list_follows_creations_and_deletions` |
| The filter value `1234e567` matched null | It parsed as infinity, which JSON writes as null | It is no number, so it matches only as text | `test_filter_value_beyond_the_float_range_is_text` |
| A large float's displayed value matched no row | JavaScript pads its digits with zeros, which spells another integer | It is shown and sent with an exponent | `test_large_float_is_found_by_its_displayed_value` |
| **Undo…** named too few scopes for `--as` | A copy also reads its source | The text names both | `test_undo_names_the_scopes_of_a_copy` |
| **Until** omitted the change whose time was entered | Times are shown in whole seconds | It includes all of its second | `test_until_includes_the_changes_of_its_second` |

**Cost.** An open **Tenants** page lists the tenants every 2 s. **Undo…** returns the list to its first page.
