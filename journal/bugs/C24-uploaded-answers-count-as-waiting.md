# C24. Uploaded answers count as waiting for the store
Status: open
Found by: an independent tester (a model), on the call path
Test: `SmallDiskTest.answersThatTheStoreHasDoNotCountAsWaitingForIt`

**How it showed.** With `--answer-disk 16m`, all buying stopped at the tenth model that had 900 kB of answers.

**Cause.** Each shelf's open spool file is counted whole until it is full, though the store has its answers.

**A fix would** count only the bytes that are not yet uploaded. None has been tried.
