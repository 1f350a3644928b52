# Z534. Labels and descriptions from two subqueries are paired at random
Status: open
Found by: an independent tester (a model), on model functions and clients
Test: `PromptsTest.labelsFromManyFilesKeepTheirDescriptions`; for the open part, `PromptsTest.soDoThoseThatAnotherCallAlsoTakes`

`ai_classify(b, ARRAY(SELECT n FROM l), descriptions => ARRAY(SELECT d FROM l))` gave 35 of 80 rows a wrong label, and paid again in each run. The two scans gave the table's files in different orders.

Lists whose aggregates read one table through nothing but filters (`TableLists`) now follow the files' names and the rows' places, if one of them is in a question with descriptions. They are not sorted by value, so a table of one file asks what it did, and keeps its answers.

**Open.** Lists from a join, a view or files, and labels that another call sorts, which is [Z537](Z537-sorted-labels-leave-another-subquerys-list.md).
