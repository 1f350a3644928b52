# Z4462. A view from 0.4.0 buys again its random answers about files in a subquery of its select list
Status: fixed
Found by: an independent tester (a model), on the fix of Z4200
Test: `EarlierAnswersTest.aSubqueryOfTheSelectListIsARead`

A regression of [Z4200](Z4200-files-of-one-name-share-random-answers.md), never released. The list of files that keep their keys was taken from the query's relation, and missed the subqueries of its outputs. It now has both, at no cost.
