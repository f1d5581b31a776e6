# `--encoding` replaced malformed bytes

**Found by** a model tester of the clients.

**Symptom.** With `--encoding utf-8` or `shift_jis`, two ids in Windows-1252 both ended in U+FFFD, so one row was lost, with status 0.

**Cause.** `encoding_rs_io` always decodes with replacement. An unpaired surrogate in UTF-16 was replaced too, and so were the bytes of a Hive partition's name.

**Fix.** `encoding_rs` decodes without replacement. A malformed sequence becomes a byte that is invalid in UTF-8, so its record is reported with its line, and
`--skip-invalid` applies. An I/O error would have named no line. A malformed partition name fails the import.

The first version decoded into the caller's buffer, and assumed that `BufReader` always passes a large one. A model's review found that `read_to_end` does not, so a large
JSON array panicked. The decoder now has its own buffer; `a_json_array_may_span_several_buffers_of_the_decoder` shows it.

**Test.** `bytes_that_are_malformed_in_their_encoding_make_a_record_invalid`, which failed before.

**Cost.** UTF-8 input is validated and copied once more. That was not measured.
