# Z947. A question with a second collected list is bought again when its table is rewritten

Status: open
Found by: an independent tester (a model), on collected lists
Test: `CollectedListsTest.aQuestionWithTwoListsKeepsItsKeyWhenTheirTableIsRewritten`

Labels with collected `examples` or `instructions` [follow their table's files](../collected-lists.md). After `OPTIMIZE`, or an `UPDATE` of another column, every row was asked about again. ab2ea7d3 sorted those lists, and made no call.
`ORDER BY` in each list avoids it. A fix must sort all lists over the same rows by one key, and so must find them.
