# Five simulated runs left a stream uncollected (open)

**Found by** 10,000 new simulation seeds on `c6e2cff`. Seeds 7300146, 7300393 and 7301791, and 7401204 and 7401763 with `--history`, fail the check that a segment is trimmed or swept within 900 s.
No other check failed. Erased data can stay in such a segment.

The cause has not been traced, and no fix was tried. A seed repeats only on its commit, so there is no test yet.
