# Z2800. Two queued queries take their place from each other for ever
Status: fixed
Found by: an independent tester (a model), on resource groups and restarts
Test: `IdleTimeTest`

Under `max_running = 1`, two queries of a view whose first row took 5 s started over in turn, over 20 times.

**Cause.** A statement that had used no core for 3 s was taken to wait for its client, and lost its place. When its rows came it was held, and its work was discarded.

**Fix.** That guess is gone. A statement gives up its place only if it has no plan, or its plan waits for memory, its reader or its input. None of those is started over for it.
So one that waits for a slow source now keeps its place. The test covers the new rule alone, and could not run before it. No tester has tried the fix yet.
