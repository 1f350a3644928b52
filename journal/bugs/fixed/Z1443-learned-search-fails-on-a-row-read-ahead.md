# Z1443. A learned search fails on a row that it only read ahead

Status: fixed
Found by: an independent tester (a model), on the learned order
Test: `LearnedOrderTest.aTextThatCannotBeComputedFailsOnlyASearchThatGetsToIt`

Ranking computes the text of every pooled row. An error there, such as a division by zero, failed a query that the plain order finished thousands of rows earlier. A page with such a row now goes unscored.
