# Z121. VACUUM deletes the version that a moved job reads with FOR SYSTEM_TIME AS OF

Status: fixed
Found by: an independent tester (a model), on the fix of Z71
Test: `RebindingTest.aMovedJobKeepsTheVersionThatItReadsAsOfItsNewTime`

A moved job looks up a source's past through its first snapshot, and the move pinned only what the later one had read. It now pins
both.
