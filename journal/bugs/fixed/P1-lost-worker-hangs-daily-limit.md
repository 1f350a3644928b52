# P1. After a lost worker, a user's statements hang at their daily limit

Status: fixed
Found by: an independent tester (a model), on a record checked against every promise
Test: `StatementLedgerTest.whatASilentNodeHeldCountsAsSpentUntilItReportsAgain`

Two statements each held a lost worker's share, and each waited for the other's, which nobody would spend or return.

What a silent node held now leaves the statement's hold and is charged to the daily limit, so both fail with 53400. It is given
back if the node reports again. Releasing it instead would let the limit be passed. `system.usage` does not show it.
