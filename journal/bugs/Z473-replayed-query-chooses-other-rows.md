# Z473. A replayed query pays for other rows of a LIMIT in a subquery
Status: open
Found by: an independent tester (a model), on the fixes of races and replays
Test: `RecoveryTest.aReplayDoesNotChooseOtherRowsForAQuery`

With one worker killed, a query over `id IN (... LIMIT 600)` asked about 790 to 1,059 texts, where 648 are allowed. [Z312](Z312-replay-chooses-other-rows.md)'s fix keeps a LIMIT's rows only in a write. No fix was tried.
