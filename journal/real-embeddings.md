# Benchmarks on real embeddings, and generated vectors that cost as much

## Problem

Every figure for search came from generated vectors in distinct clusters, where the [proof](list-bounds.md) excludes eight or nine lists in ten. On embeddings of real text it excludes none, and nothing counted the scanned codes.
The generated texts were also unrelated to their vectors. A real hybrid search has results that both sides rank, and those need [many exact distances](fused-rerank.md).

## Decision

`explain` counts coarse codes, fine codes, stored vectors and fallbacks, and shards return theirs with each phase. `benchmarks/search` builds *prose* from Debian's packages and measures a growing tenant.
`lantern bench --vectors hard` serves sizes for which no real rows exist.

| Model for `hard` | Result |
|---|---|
| Isotropic noise | Not built. It defeats the proof, but also every probing index, so it would misjudge smaller lists |
| A Gaussian with the spectrum of real embeddings | Not built. It takes about a hundred vector additions for each row |
| **A topic, eight concepts of falling weight, and noise** | Ten additions. Rows that share two or three concepts are neighbors, lie in many lists, and get nearer as the tenant grows. A text names its row's concepts, so hybrid searches are related too |

## Calibration

The constants were fitted in NumPy, with k-means lists and the error model of the codes. These are thousands of codes at 500,000 rows. Prose has passage and keyword queries.

| | Prose, 384 dimensions | `hard`, 768 | An earlier fit, with a steeper fall of the weights |
|---|---|---|---|
| Fine codes for the nearest 10; 100 | 0.8 to 1.0; 2.7 to 3.0 | 1.1; 3.0 | 1.0; 3.1 |
| Probed codes for a recall@10 of 0.98, √n lists | 96 to 173 | 128 | 151 |
| The same with lists of 128 rows | 52 to 103 | 66 | **35** |

The earlier fit matched today's index and would have flattered small lists, since each concept then gets a list of its own. Nothing above 500,000 rows was calibrated.

Lantern's own counts agree, for 200,000 rows in one run at write version 5. The CPU times are from separate runs on a busy machine.

| Vector; hybrid search | Prose | `hard` |
|---|---|---|
| Share of the codes scanned | 100%; 100% | 100%; 100% |
| Fine codes | 1,328; 3,573 | 1,215; 2,777 |
| Stored vectors | 17; 152 | 18; 119 |
| CPU ms | 4.9; 7.3 | 9.0; 10.6 |

So `hard` takes 1.5 to 1.9 times the CPU time, at twice the dimensions. The first 256 bits of its codes are a smaller part of them, and pass about six times as many rows.

## Limits of the benchmark

- The figures for all-MiniLM-L6-v2 are from 1,371,812 passages that an earlier script cut from the same packages and embedded with the quantized model. `build_prose.py` yields 1,332,511, and built the rows for e5-small-v2.
- The node starts to warm the tenant during the first query. What warming downloads first is not counted, so the cold bytes of a slow query are too low: 214 MB for a scan of 350 MB of codes.
- Each build merges at its own times, so two builds can have different runs.
