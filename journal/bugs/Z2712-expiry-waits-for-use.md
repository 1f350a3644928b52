# Z2712. Expired answers stay while nobody uses their model
Status: open
Found by: an independent tester (a model), on the manual's caveats
Test: `RunsTest.anAnswerLeavesItsRunWithinADayOfItsExpiry`

Only compaction waits for use. Every six hours a worker deletes expired files and rewrites overdue runs in all namespaces. That takes up to three days, as the guide to costs said. The recipe for an erasure promised one day, and rewording it fixed nothing. After `cache_ttl` is lowered, answers also stay until the old setting has run out, which has no test. No fix was tried.
