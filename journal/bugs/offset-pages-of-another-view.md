# An offset page continued another ranking

A model tester of the core killed an owner between two pages of a hybrid search. After another client had sent the same first page, or pinned its
position, 33 of 40 searches repeated or skipped rows with status 200.

**Cause.** An approximate ranking depends on the parts, which change without a new position. A request names only the position.

| Option | Outcome |
|---|---|
| A token in the page | Existing clients send none |
| Expire every later page at a position that may have lost a view | Both clients send the same request, so a tenant without commits could never page again |
| Append an empty record to get a new position | Reads would write, and a pin could miss the position of the last commit |
| A ranking that does not depend on the parts | Chosen |

**Fix.** A search with an `offset` scans all lists, with four times the error bounds, and reranks all that remain. It gives the exact result without
reading every vector, which is why [exact pages](../search-pages.md) had been rejected. The first version covered only `offset`. A tester's script then showed that
a pin ranked differently with and without that key, so a fixed position has the same effect. A later page still expires without its view or a pin, since
an earlier release may have ranked the first.

**Tests.** `offset_page_keeps_its_ranking_or_expires_after_another_first_page` and `offset_pages_equal_those_of_an_exact_search`.

Two tests took their expected rows from a search without `offset`, which is still approximate and which the manual does not allow as a first page.
`pages_of_a_hybrid_search_keep_their_ranking_through_merges_and_commits` now takes them from an exact search, and
`pages_of_a_hybrid_search_with_a_prefix_phrase_continue_one_ranking` from one page of 200 rows.

**Cost.** On [seven distributions](recall-between-groups.md#other-distributions-and-the-cost) of 100,000 rows, a first page took 2.2 to 8.9 ms instead of
0.6 to 1.8 ms in debug builds, and had the exact rows in all 2,100 queries. The work is linear in the rows, and a cold page downloads all codes. Larger tenants were not measured.
