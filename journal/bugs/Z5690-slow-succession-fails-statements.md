# Z5690. A slow succession fails statements on live coordinators
Status: open
Found by: the night at full size, on 108 machines
Test: `none`

A coordinator that has heard no leader for 4 s answers 57P03. On one machine a successor takes office within about 2 s. In [the third night at full size](../where-the-time-goes.md#the-third-night-at-the-targets-size-at-d7de4edc) it took 6 s after one kill and 10 s after the other.
The dead leader's hundreds of sessions were logging in to the survivors meanwhile. Those failed 62 and 113 running statements, and clients counted 246 such errors in all. Each succeeded when it was sent again, and no row was wrong.

Why the succession took so long was not traced. It has been seen only on many machines, so no test shows it.
