# Z1502. A batch whose file of requests is damaged is missing from the bill
Status: fixed
Found by: an independent tester (a model), on damaging the files of open batches
Test: `DeadlinesTest.aBatchWhoseRequestsAreDamagedStillCountsInTheBill`

Three of a job's five files were damaged or deleted after their upload. The job named them, bought their 2,100 rows live, and gave every row right.
But it reported 3,000 calls and no `paid_twice`, where the provider had billed 3,000 lines besides those live calls. Budgets and daily limits go by the reported figures.

**Cause.** `BatchCollector` read a reply's usage only once it had the request. Without the file the batch ended with no receipt.

**Fix.** The replies whose requests cannot be read are billed by their own usage. A count that a reply lacks is the file's mean: estimated input, or the cap on output.
They are not in `paid_twice`, which counts inputs, since only the lost file knew how many each request held.
