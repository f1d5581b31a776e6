# Size thresholds in tests

## Problem

A reopened tenant returned rows without their bulk patches once its dead marks and overlays exceeded 64 KiB. That passed 12,000
simulation seeds and every audit, because none of their tenants was large enough to store its marks outside the manifest.

## Options

| Option | Why not |
|---|---|
| Larger test tenants | Each threshold needs its own kind of size, up to 512 MiB, and a seed has to stay below a second |
| A field in the options for each size | About 90 fields, passed through the pure functions of `lantern-index` and every table reader |
| A patch or a feature that lowers the constants | One combination and a second build. The fixture writer's patch named line numbers |
| **A thread-local override** | Chosen. It works only for tests on one thread, which the simulation and the models are |

In production a comparison costs one thread-local load more. That was not timed. The coverage tests search the source for declarations,
because a registry filled on first use would miss exactly the thresholds that no test reaches.

## Results

With the fix reverted, the simulation fails at seeds 4, 20 and 43 and at history seed 0, and the engine's model at seed 2. The four model
tests with production thresholds still pass.

With the fix, 598 simulation seeds, half of them shrunk, and over 1,200 model seeds found no other wrong answer. The model did find that a
`patch_where` without matches counted as a write, but only under the tests' minimum of 0 rows for a bulk patch.

One shrunk seed found a panic that needs no large data: removing a pin while a takeover still downloads the tail wrote a manifest, whose
accounting expected a size for each of those records.

The counters found three gaps. The model test ran no approximate vector search. No seed thinned a history's roots. And shrinking the even
seeds, the first choice, missed readers entirely, since only the overloading seeds have them and those are odd.
