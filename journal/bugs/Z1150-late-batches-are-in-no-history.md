# Z1150. The history lacks a cancelled job's batches, and call sites lack all batches
Status: open
Found by: an independent tester (a model), on deadlines
Test: `DeadlinesTest.callSitesHaveTheBillOfBatches`

A run's record is written when it ends, so `system.query_history` lacked what its batches were billed after that.

**Fixed in part.** The commit of a bill for a job that is not running now posts a record in the catalog, and any coordinator moves it to the table, once (`DeadlinesTest.theHistoryHasTheBillOfACancelledJobsBatches`, an expected failure before). No tester has tried this.

**Open.** `system.call_sites`, and so the console's details, count only live calls. By reading, a bill that falls between two runs of a job that is taken over is in neither's record.
