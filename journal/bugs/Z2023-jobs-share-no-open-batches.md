# Z2023. Jobs of different names buy the same answers in batches
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DeadlinesTest.aJobDoesNotBuyWhatAnotherJobsBatchesAreAboutToAnswer`

The test is billed 800 lines for 400 texts. A survey sees only stored answers. Waiting for other jobs would [let one user spend another's time](Z663-a-resubmitted-job-buys-its-batches-twice.md), so it needs the keys of their open batches. No fix was tried, nor were the lists and `char(n)` labels that the review also names.
