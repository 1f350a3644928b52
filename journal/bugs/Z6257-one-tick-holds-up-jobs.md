# Z6257. Schedules that share a tick hold up other jobs
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

Hundreds of schedules with one tick hold up everybody's jobs for half a minute. Spread their minutes.

**Cause.** Each run reads the bookmarks of all the jobs of its version, in one line for all users. A coordinator now reads each bookmark once, but that has not been timed.
