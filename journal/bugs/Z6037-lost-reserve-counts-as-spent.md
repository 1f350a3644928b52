# Z6037. A lost node's reserve counts as spent
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A lost node's reserve counts as spent, so a job can fail with 53400 with half of a small budget unused. Raise it, and resume.

**Cause.** Nothing records how much of its reserve the node had used.

No fix has been tried.
