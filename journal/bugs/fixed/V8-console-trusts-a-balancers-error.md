# V8. The console takes a balancer's 504 for the write's error
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutcomesTest.aBalancersTimeoutIsNotTakenForTheWritesError`

**How it showed.** A balancer passed an `INSERT` on, and answered 504 with a JSON body. The page showed an empty error, and the row was committed.

**Cause.** `api.js` takes any reply that parses as JSON for the coordinator's.

**Fix.** A 5xx, or an error without our own field, counts as no answer, so the page asks again by the run's id.
