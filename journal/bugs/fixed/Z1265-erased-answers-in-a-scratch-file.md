# Z1265. Erased answers stay in a worker's scratch file
Status: fixed
Found by: an independent tester (a model), on reading its workers' open files after `CLEAR MODEL CACHE`
Test: `SpoolTest.trimmingDeletesTheLastSegmentOnceItsValuesAreReleased`

A node's spool kept its last file until that had 8 MB. So an idle worker held released texts and answers for good, in a file that was open but had no name.

Every 2 s, a node now deletes that file if nothing in it is in use.
