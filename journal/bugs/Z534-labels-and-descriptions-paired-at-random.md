# Z534. Labels and descriptions from two subqueries are paired at random
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `PromptsTest.labelsFromManyFilesKeepTheirDescriptions`

`ai_classify(b, ARRAY(SELECT n FROM l), descriptions => ARRAY(SELECT d FROM l))` gave 35 of 80 rows a wrong label, and paid again in each run. The two scans gave the table's files in different orders.

Both lists now follow the files' names and the rows' places, by [Z537](Z537-sorted-labels-leave-another-subquerys-list.md)'s design, whose limit holds here too. They are not sorted by value, so a table of one file asks what it did, and keeps its answers.
