# Highlights of large rows were refused although the node had memory

**Found by** a model tester of the memory reservations, before their release. With rows of 900 KB, 512 MiB and 8 clients, 32 of 96 searches got 429 at 134 MiB resident. 0.4.0 refused none.

**Cause.** Highlights and phrases with patterns reserved 48 times the whole row. Only a long run of CJK characters, or a text in which every word matches, needs that.

**Fix.** `reserve_tokens` estimates from the texts of the field and their wide characters. Spans are reserved as they are found.

**Tests.** `search_of_a_large_row_with_few_matches_reserves_little_memory` allows a request 29 MiB, where the old reservation was 40 MiB. `searches_of_texts_with_the_most_tokens_stay_within_their_budgets`
checks the heap against the smaller reservation in both worst cases. The tester's script was the failing test; these two were written with the fix.

**Cost.** One more pass over the bytes of each text.
