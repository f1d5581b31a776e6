# The second analyzer version

## Problem

Most text comes from PDFs, and the analyzer of 0.1 missed ordinary matches in it: a soft hyphen split a word,
`naive` did not find `naïve`, Turkish `IŞIK` became `işik`, and a Thai sentence was one token. It also gave wrong
matches: `C++` was `C`, and the phrase "vitamin A deficiency" found vitamin D. Terms are stored, so a fix must not
touch existing fields.

## Decisions

The rejected options in this table were judged on paper, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Old data | Each field records its version | Reindexing changes the answers of 0.1 data, and needs a migration |
| Word boundaries | The existing splitter, plus ICU4X's dictionaries for Thai, Lao, Khmer and Burmese | UAX 29 everywhere loses the ASCII path and joins `max_rows`. The LSTM segmenter would make stored terms depend on floating-point arithmetic |
| Hyphen at a line end | Both readings. The joined word takes one position, and its fragments take that position plus 2^30 and 2^31 | Joining always loses `well-known`. Two positions break phrases across the joined word. Fragments at the plain position let "a linear model" match `a non-⏎linear model` |
| Accents | Stem, then remove accents. Where the unaccented word has another stem, index that too | Removing first separates `informação` from `informações`. Removing only afterwards separates it from `informacao` |
| Stop words in phrases | Index them, with terms of their own and no score or length | Checking stored rows costs bucket reads, and "to be or not to be" would scan the tenant. Plain terms would merge `will` with the stem of `willing` |
| Turkish `I` | Unicode's Turkic folding, so `IBM` is `ıbm` in a Turkish field | Merging `ı` and `i` merges `kır` and `kir` |

## Measurements

Cranfield's 1,400 abstracts (1.43 MB), one thread of a loaded 32-core host. Versions alternate, and each figure
is the best of 15 to 150 passes. The other scripts are 300 of the abstracts with their letters substituted.

| Analysis, MB/s, as version 2 / release 0.1 | ASCII | Latin with accents | Cyrillic | CJK |
|---|---|---|---|---|
| First implementation | 161 / 185 | 31 / 56 | 9 / 22 | 24 / 34 |
| Final, run 1 | 225 / 225 | 90 / 88 | 31 / 22 | 24 / 35 |
| Run 2 | 245 / 246 | 91 / 92 | 36 / 25 | 28 / 38 |
| Run 3 | 217 / 216 | 53 / 52 | 17 / 13 | 16 / 23 |

ASCII recovered with one output vector instead of a second for fragments, and a bit mask for the byte after a
word; the two were not measured apart. The alphabets recovered with a table of letters. CJK is still 30% slower.

| | Version 1 | Version 2 |
|---|---|---|
| nDCG@10 | 0.3748 | 0.3749 |
| Postings, bytes | 179,269 | 200,949 |
| Positions, bytes | 181,814 | 268,984 |
| The whole run, without vectors, bytes | 2,227,426 | 2,336,223 |
| Analyzed rows in memory, bytes | 1,735,332 | 2,721,288 |
| Phrase "boundary layer" in 42,000 rows, µs, three runs | 74, 74, 109 | 73, 109, 108 |
| "angle of attack" | 33, 33, 44 | 63, 87, 68 |
| "distribution on the surface of a cone" | 245, 245, 253 | 672, 856, 854 |

The aim was an index of about the same size, and it was missed: stop words are 36% of the words and add 30% to
the text section, which is 5% of the run. Only phrases read the positions. Bit-packed positions were not tried.

Stop words also doubled the time to build the section. Sorting postings instead of occurrences took back about half
of that for small checkpoints and little for large ones:

| Build time, relative to release 0.1 | 200 rows | 1,400 rows | 14,000 rows |
|---|---|---|---|
| Version 2, sorting occurrences | 1.41 | 1.55 | 2.28 |
| Version 2, sorting postings, two runs | 1.20, 1.21 | 1.26, 1.29 | 2.04, 2.03 |
| Version 1, sorting postings | 0.95, 0.94 | 0.93, 0.98 | 1.43, 1.62 |

Version 1 gave the same tokens as the source of release 0.1 on 200,000 random strings. Thirteen repetitive inputs of
1 MB, such as hyphens, marks and one Thai letter, took at most 0.3 s each.

## Mistakes

A property test, that a token's stem hashes to its term, showed that `none` skipped accent removal on the path that
hashes short words directly. The examples had passed, because the variant term hid it.
