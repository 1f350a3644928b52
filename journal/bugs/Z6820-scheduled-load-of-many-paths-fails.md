# Z6820. A scheduled load of very many files fails
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

A scheduled load fails if the paths of its new files pass 16 MB. Load the backlog by hand.

**Cause.** The list of files lies in the catalog. Since [Z6200](fixed/Z6200-run-that-cannot-start-is-not-told.md), the failure is recorded and told.
