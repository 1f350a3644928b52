# Z2027. A job makes almost no calls for a minute after one of 80 workers dies
Status: open
Found by: an independent reviewer (a model), on the journal and the tests
Test: none

It was seen in [a night on many machines](../night-on-many-machines.md), and its cause is unknown. Nobody has tried to reproduce it since, because it took 80 workers. So it has no test.

The control plane alone does not show it: with 80 simulated workers, 98% of the quota was used in the 10 s after an owner was killed or lost power.

Nor does the call path: in `MovedShardsTest.aJobOnEightyWorkersGoesOnWhenAnOwnerDies`, 80 simulated workers are back above five sixths of the quota 3 s after a kill.

On real processes, `bench job --workers 40 --worker-memory 768m --coordinators 2 --quota 3000 --rows 600000 --placement ALL_OPEN --submit --bad-night --per-second` killed five workers, on a local store and a busy machine.
Four kills left no dip. After the last, near the job's end, there were almost no calls for 4 s.

**A lead.** That night's benchmark stores the answers for the oldest tenth of the tickets beforehand, so a stretch of the job needs no calls, and reads answers from a store whose cores were full. The pause began 47 s after the kill, and may have been that stretch. This was not confirmed.

**Another lead.** New owners used to list the folders of answers until two listings agreed, which once held a query for 120 s on a full store. [Those listings are gone](../answers-without-listings.md). That they were the cause is not shown.
