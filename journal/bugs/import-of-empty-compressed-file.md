# An empty compressed file was imported with status 0

**Found by** a model tester of the fixes to the clients.

**Symptom.** The 20 bytes that a failed `lantern export | gzip` writes were accepted.

**Cause.** The check for an empty input used the compressed size.

**Fix.** It also reads the start of the decompressed text.

**Tests.** `test_import_refuses_an_empty_compressed_file` failed before.

**Cost.** One more buffer is decompressed.
