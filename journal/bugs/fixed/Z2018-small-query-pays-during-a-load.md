# Z2018. A small query buys stored answers again while they are loaded
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `NamespaceGateTest.anyStatementWaitsForALoadForAsLongAsItMoves`

After an upgrade on a busy machine, a query replaced 137 of 200 stored answers. A small statement went on without a load of over 32 files, or of over 3 s, and took that for a miss.

Every statement now waits while a load makes progress, so the special case for upgrades is gone. A small query on a new worker can wait longer. It still paid if the store gave nothing for 10 s, which was fixed later, as [Z3148](Z3148-small-query-pays-at-a-silent-store.md).

An independent tester (a model) then tried an upgrade and 12 rounds of replacements with kills and wipes, but no clock steps or deleted files. None of 3,000 answers was missing or stale.
