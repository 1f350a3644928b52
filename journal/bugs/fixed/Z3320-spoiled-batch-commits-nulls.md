# Z3320. A lone gateway's spoiled batch makes good rows NULL
Status: fixed
Found by: an independent tester (a model), on the fixes of batches, stored answers and replies
Test: `DeadlinesTest.aLoneGatewaysBatchesWithNoValueFailNoRow`

Since the fix of [Z2209](Z2209-billed-failures-bought-twice.md), the failures of a batch with no value counted. One bad batch of five committed 200 NULLs, and five failed the job.

Such failures are now flagged. With no second gateway, the row is asked live, unless it has the mark of an earlier run's failure. So a night that only retries failed rows still buys each once. A batch of nothing but new bad rows is bought twice, as in 0.4.0. No tester has tried this fix.
