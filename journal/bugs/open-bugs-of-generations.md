# Three open bugs of generations

**Found by** a model tester of the fixes of restores, on real processes. Build `4e462dd` has them too. No fix was attempted, for lack of time. Each has an expected failure in `known_issues_generations.rs`.

| Bug | Cause | Possible fix |
|---|---|---|
| A backup expires the generation that a running `restore --at` reads | Nothing records that restore's generation | Store it in `cluster/restores`, and keep it |
| A backup by build `f51facf` deletes a generation's objects of a deleted and recreated name | [Only live manifests](old-backup-deletes-generations.md) have a format that it refuses | None is known that build `4e462dd` could still read. The test checks the format, and does not run that build |
| `verify` accepts a generation with an unfinished tenant, whose restore exits 1 | It skips a generation's names without a manifest | Print `UNFINISHED` with the generation's time |
