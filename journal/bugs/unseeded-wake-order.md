# Two simulated tests depended on chance

**Found by** runs of CI with different results.

**The surge test** differed between runs of one seed. Tokio's `watch` channel spreads its receivers over several wait lists with the runtime's generator, which only `lantern-simulation` seeded.
Three runs of seed 3 downloaded 349, 313 and 349 MB. With that generator seeded, three runs agreed to the byte and the millisecond in every phase.
The three node tests that build their own runtime now use `run_with_seed`. Their seeds, workloads and limits are unchanged. `#[tokio::test]` has no such option, so the other tests keep a random wake order.

**Wrong guesses.** The real page cache behind the disk tier, and the iteration order of hash tables.

**`congested_link_fails_no_commit_with_any_seed`** needed one failure among 300 seeds, of which about one in 400 fails, so about every second change of timing would have made it pass.
If all 300 pass, it now also tries 30 on a link of 90 kB/s instead of 100, where 6 of 12 seeds failed. At first those came after seed 60, and a model reviewer found that seeds 61 to 300 then never ran.
