# Z6033. A preparing commit ignores a cancel
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

While the store is silent, a statement that is preparing a materialized view or a model ignores a cancel.

**Cause.** That commit does not look at the statement's cancellation.

No fix has been tried.
