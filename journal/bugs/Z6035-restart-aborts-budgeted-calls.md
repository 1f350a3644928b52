# Z6035. A planned restart aborts some jobs' calls
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A planned restart aborts the open calls of a job with a budget or a deadline, and they are paid for again.

**Cause.** The next run needs the last one's final spending, and does not wait for it.

No fix has been tried.
