# Z3148. A small query buys stored answers again after 10 s of a silent store
Status: open
Found by: a reviewer (a model), on the records of fixes
Test: `NamespaceGateTest.aSmallStatementOutwaitsAStandstillToo`

This is what the fix of [Z2018](Z2018-small-query-pays-during-a-load.md) leaves. If a load of stored answers stands still for 10 s, a small statement takes that for a miss. It pays again, and may get and store another answer. It should wait or fail. No fix was tried.
