# Z6571. Half-written answers are never erased
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `AnswerStoreTest.aRetiredNamespaceLeavesNoHalfWrittenSegmentInADirectory`

In a directory store, answers that a killed worker or restore had half written are never erased. Delete old `*.unfinished-*` files under `answers/`.

**Cause.** Unfinished uploads are discarded only under the runs, and not under the segments.

No fix has been tried.
