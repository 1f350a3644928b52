# C1. Long per-row arguments end the workers
Status: open
Found by: an independent tester (a model), on the call path
Test: `OperatorMemoryTest.callsWhoseRowsBringLongInstructions`

**How it showed.** `ai_filter(..., instructions => doc)` over 20,000 rows of 64 kB, with a slow gateway, ended the workers in about 15 s. The same
text as the first argument was fine.

**Cause.** Only a call's first argument is counted or spooled. The others are kept on the heap by the asker's `KeyMaker` and by the owner's prompt.

**A fix would** charge every argument to its row, and to the owner's `Room`. None has been tried.

**The test** fails on a full heap, whether the worker exits or gives 53200.
