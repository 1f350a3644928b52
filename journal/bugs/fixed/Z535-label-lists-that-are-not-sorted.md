# Z535. Some collected lists of labels are not sorted, so a rerun pays again
Status: fixed
Found by: an independent tester (a model), on model functions and clients
Test: `CollectedListsTest.labelsFromAWindowOrAnotherListComeInOneOrderToo`

`OrderLabelLists` does not follow a window, or the input of `unnest`, and leaves labels with descriptions as they come. From a table of several files, such a list differs from run to run, and so does the question. The rows are right.

**Fix.** The call gets a sorted copy of both kinds, and labels with descriptions follow the origins of their rows. See [Collected lists](../../collected-lists.md).
