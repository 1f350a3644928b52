# Z6702. The console shows no outage after a restart
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

It shows no outage after a coordinator's restart.

**Cause.** Not traced.

No fix has been tried.
