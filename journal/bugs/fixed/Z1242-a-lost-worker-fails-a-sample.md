# Z1242. A worker lost during a proxy's sample fails a query that has returned nothing
Status: fixed
Found by: an independent tester (a model), on the proxy after another call
Test: `EverydayProxyTest.aQueryOutlivesTheWorkersThatDrawItsSampleThroughAModelsFilter`

**How it showed.** A query with a proxy after an `ai_filter` failed with 40001 when a worker was killed, though its client had no row yet. The same statement as a job went on.

**Cause.** A plan is replayed only until it has returned a row, and the sample's plan had returned some to the coordinator. After another call, that plan waits for answers, so it runs for long.

**Fix.** The sample is emptied and drawn again, up to three times.
