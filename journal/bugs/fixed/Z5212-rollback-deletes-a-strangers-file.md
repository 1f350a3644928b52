# Z5212. A table that is never committed takes another program's files with it
Status: fixed
Found by: an independent tester (a model), as the one breach in a run of the promise check
Test: `CollectorTest.aTableThatIsRolledBackTakesOnlyItsOwnFilesWithIt`

When a transaction that had created a table ended without a commit, it deleted every key in that table's new folder. A file that another program had put there meanwhile went too, against promise 9. Release 0.5.0 does the same.

**Fix.** It deletes only names that Lanternfish could have made, as the collector does.
