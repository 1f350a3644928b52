# Z2023. Jobs of different names buy the same answers in batches
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `DeadlinesTest.anUrgentJobAndTheUnsentBatchesOfALaterOneShareNoInput`

Two jobs were billed 800 lines for 400 texts, since a survey sees only stored answers.

**Fixed in part** (`DeadlinesTest.aJobDoesNotBuyWhatAnotherJobsBatchesAreAboutToAnswer`, `DeadlinesTest.aJobOrdersForItselfWhatAnotherJobsBatchesLeave`, `GeneratedDeadlinesTest`). After its survey, a job has a worker compare its keys with those of the model's other open batches, and of any collected meanwhile. It orders only the rest. The order's commit checks that no further batch has appeared, so two jobs that start together share too. The job waits only for batches that have some of its inputs, never cancels them, and orders what they leave.

So that [one user cannot spend another's time](fixed/Z663-a-resubmitted-job-buys-its-batches-twice.md), it waits for half its spare time at most. After that the deadline wins, and the inputs are in two batches. A live call still waits for no batch. So, by reading, a line that failed for one job can be bought live by it and in a batch by another. The generated test fails lines only for a lone job.

**Cost.** The keys of those batches are read, and a second survey runs if they leave any input. The first test was an expected failure before. The lists and `char(n)` labels that the review also names were not tried.

**Open.** A tester found that an urgent job [must not wait](fixed/Z3680-urgent-job-waits-for-unsent-batches.md) for a later job's unsent batches. It now orders those inputs itself, and the later job still sends them too. They would have to be taken out of its files.
