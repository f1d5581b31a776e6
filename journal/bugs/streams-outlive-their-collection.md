# Five simulated runs left a segment uncollected

**Found by** 10,000 new simulation seeds on `c6e2cff`. Five failed the check that a segment is trimmed or swept within 900 s. They had two causes.

| Seeds | Cause | Fix |
|---|---|---|
| 7300146; 7401204 and 7401763 with `--history` | A tenant with a dedicated stream was released or deleted while an empty segment was stored, but its confirmation still waited for the end record. A writer trims only confirmed slots, and scheduled a collection only after an unanswered PUT | A dedicated writer that stops with any unconfirmed slot schedules that collection |
| 7300393, 7301791 | Copies of segments and packs, which the store held for up to 5 minutes, landed below the trim after their writer's sweep. The daily sweep only collected streams, which seals them, so it omitted those of running nodes. Erased data could stay until that writer's next unanswered PUT or its exit | The daily sweep also deletes what lies below the trim of every listed stream |

Neither fix adds a rule for deletion. The first uses the ordinary collection, which seals the stream and reads the manifests. The second uses the writer's own sweep, whose evidence is the stored trim.

**Tests.** `dedicated_stream_that_stops_with_an_unconfirmed_segment_is_collected` and `daily_sweep_erases_only_the_trimmed_segments_of_a_running_stream` failed before the fixes.
The five seeds failed on the preceding commit, and pass now.

**Cost.** One seal for each such dedicated stream. Each day, one more listing of all streams, and a listing and a GET for each that has segments.

**Limit.** A copy that lands after its writer's sweep, which is 90 s or more after the upload, stays until the daily one.

**Wrong guess.** The second pair of seeds ran on damaged buckets, but the damage was not the cause. Only the checks after deletions look below the trim.
