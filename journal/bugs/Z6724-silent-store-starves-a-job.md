# Z6724. A silent store stops a job's calls
Status: open
Found by: an independent tester (a model), in a run of its own
Test: none yet

While the store is silent, a job at full rate runs out of calls after about 30 s.

**Cause.** Not traced.

No fix has been tried.
