# Open side effects of the fixes to admission

A model tester of those fixes found these. No fix was attempted. The changes stay, because the bugs that they fixed were worse: refused neighbours, and nodes above their memory limit.

| How it showed, on a node of 1 GiB | Cause | Idea | Expected failure |
|---|---|---|---|
| A stalled head behind a complete request stays open, as before the head timeout | Hyper has buffered it, so no read starts the timer | Unknown | `stalled_head_behind_a_complete_request_times_out` |
