# Z6023. A pause of the store restarts large scans
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

A pause of the store, or one worker's loss of it, makes every large scan start over, and fail at its sixth loss.

**Cause.** `Placement` blames the first silent workers even when all are silent, and a streamed scan keeps no finished part. Z6252 and Z6052 are the same bug.

No fix has been tried.
