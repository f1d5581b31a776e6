# The screen rejected the row that equals the query

**Found** by a model tester who had not written [the screen](../angle-screen.md), before any release had it. Among real embeddings with copies, 37 of 300 searches with `limit: 1` omitted the row that equalled the query vector.
It took over 256 dimensions, and a threshold below about 5 × 10⁻⁵ of the query's distance from the list's centroid.

**Cause.** A least cosine above 1 meant that no vector of a list is near. The margin for rounding errors was in the radius, but a cosine near 1 depends on the square of the radius, so the margin moved it by less than one step of an `f32`.
The quotient rounded to 1.0000001, and the whole list was skipped. The screen's tests had no row nearer than a cosine of 0.97.

**Fix.** A list is skipped only if the difference of the two norms exceeds the radius, which the margin does protect. The cosine is computed in `f64`, and selects only the width of a screen.

**Test.** `screen_keeps_a_row_that_nearly_equals_the_query`.
