# A memtable's charge ignored which fields are text

Model testers of admission found two errors. A commit with 18 MB of Chinese and no text field got 413 on a node of 1 GiB, and 250 text fields that were
declared after their rows were not charged.

**Cause.** A record was measured once. To allow for a later declaration it counted the terms of every string, but only the text fields of the time.

**Fix.** A record has two sizes: under its schema, and if all its fields were text. A new text field moves the memtable to the second. If that would
make a checkpoint due, the declaration first waits for one, since the rows of a run are analyzed in batches. A tenant without text fields counts no terms.
In others, a record of 1 MiB or more is parsed to count those of its text fields, and a smaller one counts all.

**Tests.** `large_commit_without_a_text_field_is_not_charged_for_terms`, `charge_of_a_memtable_covers_text_fields_that_are_declared_later` and
`terms_outside_text_fields_are_free_and_checkpointed_before_their_declaration`.

**Cost.** One more pass over a large record, and that wait. Neither was measured.
