# Z3401. A killed coordinator's audit records are deleted unread if the store denies their files for a moment
Status: fixed
Found by: an independent tester (a model), on a distributed MinIO that loses nodes
Test: `KeptFilesTest.aFileThatIsListedButDeniedIsNotTakenForSaved`

For up to 3 s after one of its nodes is back, MinIO gives 404 for objects that it lists. The coordinator that took over a lost one's records took such a file for one that had been saved and deleted, and then deleted it.

**Fix.** A file counts as gone only once a new listing lacks it too. Until then it is asked for again, and after 20 s the takeover fails and is tried later. A backup reads those files in the same way.
Deleting only the files that were read, as the finder proposed, would leave `system.audit` and backups short meanwhile.

The other plain reads of the store were looked through for this mistake. They ask again, make the file anew or fail, and none deletes what it did not read. The test was seen to fail first.
