# H7. As many busy sessions as cores freeze the whole coordinator
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `PlanningEffortTest.asManyBusySessionsAsCoresLeaveTheOthersTheirTurn`

**How it showed.** On N cores, N sessions each folded a slow constant. `SELECT 1`, new connections and cancels then got no answer.

**Cause.** Sessions parse, plan and fold constants on virtual threads, which are never preempted. The readers, the acceptor and the periodic tasks
need the same carriers.

**A fix would** run that work on platform threads, or yield at `Effort`'s checkpoints, of which [H6](H6-planning-ignores-cancels.md) needs more. None
has been tried.
