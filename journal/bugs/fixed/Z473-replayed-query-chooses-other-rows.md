# Z473. A replayed query pays for other rows of a LIMIT in a subquery
Status: fixed
Found by: an independent tester (a model), on the fixes of races and replays
Test: `RecoveryTest.aReplayDoesNotChooseOtherRowsForAQuery`

With one worker killed, a query over `id IN (... LIMIT 600)` asked about 790 to 1,059 texts, where 648 are allowed. [Z312](Z312-replay-chooses-other-rows.md)'s fix kept a LIMIT's rows only in a write.

**Fix.** A query that calls models keeps them too, at the same cost and within the same bounds.
