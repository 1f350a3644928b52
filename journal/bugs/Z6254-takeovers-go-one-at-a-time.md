# Z6254. Jobs are taken over one at a time
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

Taking over a dead coordinator's 900 jobs took 94 s.

**Cause.** `Jobs.watchHolders` made a commit for each. It now moves 200 at a time, but that has not been timed.
