# Z1502. A batch whose file of requests is damaged is missing from the bill
Status: open
Found by: an independent tester (a model), on damaging the files of open batches
Test: `DeadlinesTest.aBatchWhoseRequestsAreDamagedStillCountsInTheBill`

Three of a job's five files were damaged or deleted after their upload. The job named them, bought their 2,100 rows live, and gave every row right.
But it reported 3,000 calls and no `paid_twice`, where the provider had billed 3,000 lines besides those live calls. Budgets and daily limits go by the reported figures.

**Cause.** `BatchCollector` reads a reply's usage only once it has the request. Without the file the batch ends with no receipt.

A fix must read the usage from the replies alone, or count the batch's reserve as spent.
