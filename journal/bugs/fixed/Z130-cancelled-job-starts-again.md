# Z130. A job that CANCEL QUERY stopped during a store fault starts again

Status: fixed
Found by: an independent tester (a model), on faults under load
Test: `SilentCatalogTest.aJobsQueryStaysCancelledThoughItsHolderCannotRecordThat`

The cancel succeeded while the job's holder had no store, and the job later made 5,258 requests and committed. In the test it never
became `cancelled`.

Only the run knew of the cancel, and it tried once to record it. A takeover, or a store that stayed away, started a new run.

The cancel already reaches every coordinator. Each now keeps it in `QueryCancels`, starts no run of that job, and tries to record it
at each look at the catalog. It holds through takeovers, and lapses at `RESUME JOB`.

Cost: `CANCEL QUERY` of a job waits up to a second for the store. A cancel is still lost if every coordinator dies before any
reaches the store.
