# Z620. A list is sorted by the labels' text though the labels have another order
Status: fixed
Found by: an independent tester (a model), on the fixes of labels, schemas and races; Z621 is of the same cause
Test: `CollectedListsTest.orderedLabelsLeaveAnotherSubquerysListAsItIs`

With `ARRAY(SELECT n FROM l ORDER BY id)` as the labels, `ARRAY(SELECT id FROM l)` came sorted by `n`, and gave the wrong id. Lists of that table which never met the labels were sorted too.
The fix of [Z537](Z537-sorted-labels-leave-another-subquerys-list.md) caused it. That is undone, and no release had it. The finder's script showed it. The test was written with the undoing, and was not run before it.
