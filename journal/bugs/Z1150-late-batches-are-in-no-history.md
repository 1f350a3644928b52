# Z1150. The history lacks a cancelled job's batches, and call sites lack all batches
Status: open
Found by: an independent tester (a model), on deadlines
Test: `CoordinatorDrainTest.theHistoryHasABatchThatIsBilledBetweenTwoRuns`

A run's record is written when it ends, so `system.query_history` lacked what its batches were billed after that.

**Fixed in part.** The commit of a bill for a job that is not running now posts a record in the catalog, and any coordinator moves it to the table, once (`DeadlinesTest.theHistoryHasTheBillOfACancelledJobsBatches`, an expected failure before). No tester has tried this.

`system.call_sites` counted only live calls. Each site now also has what its batches were billed during the run (`DeadlinesTest.callSitesHaveTheBillOfBatches`, an expected failure before).

**Open.** A bill that falls between two runs of a job that is taken over is in neither's record. A record for every bill would be exact. It was not built: a large job would fill the history with hundreds of rows, and its own row would lose most of its cost.
