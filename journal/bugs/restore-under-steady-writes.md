# A restore under steady writes took over 80 s

A model tester of the [fix that uploads before admission closes](admission-closed-before-uploads.md) restored a tenant that wrote at 30% of a 100 Mbit/s link.
It took 82 to 88 s, with 17 to 19 s without a commit. Before that fix it took 10 to 12 s, with a gap of 8 to 10 s.

The restore repeated checkpoints until one was short, for up to 60 s. At that rate they never get short, because each byte is uploaded as log, run and archive.

The first attempt stopped once a checkpoint was no shorter than the one before, and had no timeout. That was worse: the restore ended only after the writes
did, at 125 s. The timeout is now 10 s, which took the simulated restore from 85 to 36 s. Test: `restore_under_steady_writes_ends_within_a_minute`.

**Open.** As many commits fail as before, 143 against 136: `restore_under_steady_writes_fails_no_commit`.

The second attempt delayed commits once the preparation had taken 3 s:

| Share of the commit rate | Failed commits with a timeout of 20 s | Of 40 s |
|---|---|---|
| All | 161 | 147 |
| 1/2 | 148 | 139 |
| 1/3 | 140 | 49 |
| 1/4 | 120 | 30 |
| 1/8 | 111 | 21 |

It was dropped: commits still failed, and an eighth of the rate is nearly the same stall. A restore discards the rows of its last checkpoint, so writing only their
archive and request ids would about halve the final upload. That was not tried, and the replaced state [now needs its runs](rollback-depends-on-unread-history.md).

At a third of the link's rate, the log, the runs and the archives together fill the link, so no number of checkpoints can shrink the backlog. Only delaying or refusing commits can.
A [later fix](drain-under-steady-writes.md) does that for clients that wait for their replies.
