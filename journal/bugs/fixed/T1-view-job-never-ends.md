# T1. A job that creates a materialized view never ends, and blocks changes of its sources

Status: fixed
Found by: an independent tester (a model), on commits and jobs
Test: `RebindingTest.aNewViewWhoseSourcesAreAlteredEndsOnOneSnapshot`

With two sources altered, each try caught up with one and lost to the other, and renewed a claim on both. With one altered, the
view mixed two snapshots.

The job now moves to a later snapshot as a whole, so one more try is enough. A new view has no target to race for,
and claims nothing. 
