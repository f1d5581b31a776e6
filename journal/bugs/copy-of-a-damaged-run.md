# A copy duplicated a damaged run

**Found by** a model tester of the core. With one flipped byte in a run of a source above 32 MiB, `copy` returned 200. The copy stayed damaged after the source
was repaired, and its cleaning and its purge failed.

**Cause.** After `CopyObject`, only the sizes of the two objects were compared.

**Fix.** Each run is read and compared with the manifest's size and checksum before the store copies it. The manifest has no checksum that a store computes,
so there is no check without the download.

**Test.** `copy_of_a_damaged_run_is_refused_until_the_source_is_repaired`.

**Cost.** A copy downloads its source once, at background priority, so its time now grows with the source's size.
Three copies of 204 MB on a local store without latency took 0.22 to 0.38 s, against 0.24 to 0.37 s. Larger ones and slower links were not measured.
