# Z534. Labels and descriptions from two subqueries are paired at random
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `CollectedListsTest.labelsFromManyFilesKeepTheirDescriptions`; `CollectedListsTest.labelsKeepTheirDescriptionsThoughAnotherCallTakesThemAlone`

`ai_classify(b, ARRAY(SELECT n FROM l), descriptions => ARRAY(SELECT d FROM l))` gave 35 of 80 rows a wrong label, and paid again in each run. The two scans gave the table's files in different orders.

Lists whose aggregates read one table through nothing but filters (`TableLists`) were first made to follow the files' names and the rows' places, if one of them is in a question with descriptions. They are not sorted by value, so a table of one file asks what it did, and keeps its answers.

**Fix.** That first fix missed lists from a join or a view, and labels that another call sorted. Now all lists break their ties by the origins of their rows. Where rows have neither an origin nor an order, descriptions that are collected apart are refused with 0A000. See [Collected lists](../../collected-lists.md).
