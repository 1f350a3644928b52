# F5. A failed job keeps another table's deleted rows for ever
Status: fixed
Found by: an independent tester (a model), reproducing a reviewer's suspicions
Test: `RetentionTest.aRunningJobKeepsNothingOfATableThatItDoesNotUse`

A job's files are known by the catalog version in their names, and the collector spared that version in every folder. Another write that began on the same version was spared with them.

It now spares them only in the pin's folders, and in a folder that a job has named and that no table has yet. A job that commits to a table outside its pin is checked against
that table's horizon, so it is refused and never names a deleted file.
