# Z6602. The progress of an `UPDATE` or `DELETE` under a policy counts the hidden rows
Status: fixed
Found by: an independent tester (a model), on row policies
Test: `RowPoliciesTest.progressCountsNoHiddenRow`

During a user's `DELETE`, her `rows_done` reached the exact number of rows that a policy hid from her.

**Cause.** The figure came from the latest plan, which rewrites the files and so reads all their rows.

**Fix.** Once a plan has hidden rows, later ones that do not hide them give no count, as in the analyzed plan. The test polls, so it can miss the bug, but cannot fail without it. It was seen to fail first.

**Cost.** The count stands still while the files are rewritten.
