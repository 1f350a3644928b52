# Z6558. Answers that are copied back from a backup are deleted by the cluster, and then by the next backup
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `BackupFaultsTest.answersThatWereCopiedBackAndLostAgainStayInTheBackup`, `RunsTest.aRemovedFileThatIsCopiedBackGoesOnlyOnceARunHasItsAnswers`, `SuccessionTest.aFileIsKeptExactlyIfItHasAnAnswerThatTheOthersLack`

A run was lost, and the backup asked for the segments that it had been merged from. The cluster deleted those 30 s after it saw them, and the next backup dropped its own copies.

**Cause.** Both judged a file by its name. The manifest still listed the segments as merged away. The backup took any later run with their shards for their heir, once the lost one was no longer news.

**Fix.** One class, `Coverage`, looks for each of a file's answers in other files. A backup drops a copy only on its word, and all its rules about names, manifests and samples are deleted.
A manifest's writer asks it about every removed file that it finds in a listing and did not remove itself. It merges those into a new run whose answers are lacking, and leaves a damaged one alone.

Entering a removed file again while the manifest names a missing one was rejected. It misses a run with a flipped bit, and races with a late deletion of the same key, which a new run's key cannot meet.

**Cost.** A backup reads the dropped files and the new runs once more. So does a writer that takes over within 30 s of a merge. Neither was timed. The backup's test failed first; the other two call code that is new.
