# f16 vectors

**Problem.** Exact vectors are two thirds of a run at 768 dimensions, even packed to 28 bits a value. Most embeddings do not need that precision.

**Floor.** A value takes 2 bytes instead of 3.5, so a row of 768 dimensions saves 1,152 bytes in each run that holds it.

| Decision | Options | Choice and reason |
|---|---|---|
| Where the two-byte form exists | Runs only; also log records and memory | Runs only. Decoded rows are slices of their record, and the ledger counts records. Two bytes in the log would need a copy of each row at every apply, or f16 kernels in every reader. The log is temporary, and runs are not |
| When values are rounded | At the commit; at the checkpoint | At the commit. Otherwise a checkpoint would change answers |
| Rounding of a JSON number | Directly; through f32 | Through f32. The SDKs and the request's fingerprint already convert to f32, so both encodings of a vector must give one result. The two ways differ for about one value in 16,000 |
| The query's vector | Rounded; exact | Exact. It is not stored, and rounding would add error and an overflow. A search for a row's original vector then has a distance slightly above zero |
| How a run marks the form | A flag byte; the size | The size. Packed f32 values take over 3 bytes each, so 2 bytes each is unambiguous, and the row format is unchanged |
| The type in the positional schema | A tagged-only field; a trailer; three more indexes of the metric | The indexes. Log records and history archives are always positional, so a tagged-only field would have turned into f32 in a replay or a restore. An old decoder would skip a trailer silently, but fails on an unknown index |
| Logical size | 2 bytes a value; 4 | 4. The limits bound memory and records, which hold f32 |

A schema with such a field forces the tagged checkpoint state, as row files do. That is also how `restore` knows to refuse its backup at write version 4.

**Result.** One node loaded 10,000 rows with a synthetic 768-d unit vector and a Cranfield abstract, and checkpointed once. These are byte counts of one run each, and no times were measured.

| | f32 | f16 | Change |
|---|---|---|---|
| Stored after `compact`, which is also what the caches hold | 40.6 MB | 29.1 MB | -28% |
| Uploaded, as log and one checkpoint | 82.2 MB | 70.6 MB | -14% |
| Recall@10 of 200 searches, against the unrounded vectors | 0.9995 | 1.0 | |
