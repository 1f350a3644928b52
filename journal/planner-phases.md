# Named passes in phases

**Problem.** The planner was a list of 42 unnamed lambdas, ordered by three comments and checked only at its end. A rule could be tested only through a cluster. Four places each worked out whether a LIMIT reaches a node.

**Phases.** The passes keep their order, and five phases divide it. An iterative optimizer was not tried, since placing a call needs the whole plan. Checks after every pass run only with assertions on,
since they walk the plan nearly fifty more times. Unit tests have those, and so do the clusters that run written and generated queries against PostgreSQL.

**The harness takes SQL.** Plans built by hand would isolate a rule better. But they are long, and easily have shapes that no earlier pass produces. So `RuleTester` runs the earlier passes, and
requires that the expected shape was not there before.

**A LIMIT's reach.** Three of the four looked at a finished plan, each with its own list of nodes that block. They now ask `LimitReach`. `Demand` stays apart: it answers what a LIMIT could reach if rules moved sorts and joins.

| Option | Why not |
|---|---|
| Record the reach on each `Fragment` | A job finds its pieces by a hash of the fragment, so unfinished jobs would lose them |
| Record the logical plan's reach by call site | Whether a job can run in pieces depends on where the fragments are cut |

One list of nodes changed two corners. A call that an unpaced LIMIT can stop has no proxy, as the manual says, and one that a window shields from a cursor may have one.
