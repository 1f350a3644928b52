# Z660. A job's batches ignore a daily limit that is set while it runs
Status: fixed
Found by: an independent tester (a model), on deadlines
Test: `DeadlinesTest.aNewDailyLimitStopsAJobsBatches`

A job looked for a `daily_model_cost` only when it planned its rounds. After a limit of 0.001 was set, it created 73 more batches and spent 0.0148.

The driver now withdraws the batches of a job whose open batches could pass a limit ([Z1140](Z1140-a-daily-limit-turns-batches-off.md)), and the job goes on live.
