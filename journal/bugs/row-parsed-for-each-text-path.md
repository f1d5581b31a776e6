# A row was parsed for each dotted text path

A model tester found that checkpoints and highlights kept a core while they parsed one large nested value for each of many text paths into it.

**Cause.** Each path parsed its top-level field by itself.

**Fix.** A `TextReader` keeps the parsed fields of a row for its analysis, its stored words and its highlights. Indexing in place still makes one pass for each field.

**Test.** `checkpoint_parses_a_row_once_for_all_dotted_text_paths`.

**Cost.** The parsed fields of one row are in memory together.
