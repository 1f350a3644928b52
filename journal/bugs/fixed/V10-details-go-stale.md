# V10. Details of a running job go stale
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.theDetailsOfARunningJobAreFreshOrSayTheirTime`

**How it showed.** The open dialog said 790 calls while the job's row behind it said 1,857.

**Cause.** `showDetails` in `work.js` reads the figures once, and shows no time.

**Fix.** The details say when they were read.
