# `verify` reported damage while a backup copied a new tenant

**Found by** a model tester of the operator's tools, on real processes. It printed "DAMAGED tenants/new/manifest: the object is missing" for an intact backup.

**Cause.** A run adds names to the catalog before their manifests, so that a restore notices an interrupted run. Such a name looked like one whose manifest is lost.

**Fix.** The catalog repeats a name's line until a run has stored its manifest. Released builds read the lines as a set, and would reject any other mark.
`verify` prints `UNFINISHED` for such a name. It still exits 1, as for other unchecked tenants, and a whole restore still fails for it: otherwise an interrupted
first backup would pass for a complete one.

**Cost.** Up to three GETs for a run, and a PUT for each pass that has added tenants. If a run is killed before that PUT, a manifest that is lost before the next run is called unfinished.

**Test.** `verify_tells_a_tenant_that_no_run_has_finished_from_a_lost_manifest` failed before the fix.
