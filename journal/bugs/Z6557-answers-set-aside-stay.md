# Z6557. Workers keep a moved store's answers for ever
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

After a store is moved or restored, workers keep its answers in `answers-of-*`, whatever is erased. Delete those folders.

**Cause.** A restored store has a new id, so `NodeDirectory` sets the old answers aside, and nothing deletes them.

No fix has been tried.
