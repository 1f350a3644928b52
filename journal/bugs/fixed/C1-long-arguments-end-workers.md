# C1. Long per-row arguments end the workers
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `OperatorMemoryTest.callsWhoseRowsBringLongInstructions`

**How it showed.** `ai_filter(..., instructions => doc)` over 20,000 rows of 64 kB, with a slow gateway, ended the workers in about 15 s. The same
text as the first argument was fine.

**Cause.** Only a call's first argument is counted or spooled. The others are kept on the heap by the asker's `KeyMaker` and by the owner's prompt.

**Fix.** A row is charged for its other arguments whenever they differ from those of the row before. At the owner, each question after a lane's first is charged to the `Room` while it has asks, so the owner gives
calls back when it is full. The test had failed on a full heap.

**Cost.** The owner encodes such a question once more, to size it. Long arguments are not spooled, so fewer such rows wait at once.
