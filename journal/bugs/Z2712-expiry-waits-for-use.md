# Z2712. Expired answers stay while nobody uses their model
Status: not reproduced
Found by: an independent tester (a model), on the manual's caveats
Test: `RunsTest.expiredAnswersLeaveARunAndAnExpiredRunLeavesTheStore`

Only compaction waits for use. Every six hours a worker deletes expired files and rewrites overdue runs in all namespaces, as the test does for one that it never opened. That takes up to three days, as the guide to costs said. The recipe for an erasure said one day, and was corrected.
