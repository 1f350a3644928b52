# H7. As many busy sessions as cores freeze the whole coordinator
Status: fixed
Found by: an independent tester (a model), while stressing nodes
Test: `PlanningEffortTest.asManyBusySessionsAsCoresLeaveTheOthersTheirTurn`

**How it showed.** On N cores, N sessions each folded a slow constant. `SELECT 1`, new connections and cancels then got no answer.

**Cause.** Sessions parse, plan and fold constants on virtual threads, which are never preempted. The readers, the acceptor and the periodic tasks
need the same carriers.

**Fix.** A step on a virtual thread that has announced a megabyte of work, or passed 10,000 checkpoints, adds a carrier to the scheduler until it ends (`Carriers`). The kernel then shares out the cores.
Before the fix the test timed out.

**What failed.** Yielding at checkpoints did not pass the test: a piece of `ai_count_tokens` takes 160 ms, and a `SELECT 7` waits for a carrier many times. Platform threads for all sessions were not
taken, since a session that waits for calls would then hold one.
