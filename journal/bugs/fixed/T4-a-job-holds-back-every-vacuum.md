# T4. While any job runs, VACUUM ... RETAIN erases nothing in any table
Status: fixed
Found by: two independent testers (models), on commits and on suspicions (as F4)
Test: `RetentionTest.aRunningJobKeepsNothingOfATableThatItDoesNotUse`, `VacuumTest.aSessionThatWaitsForAJobHoldsBackNoOtherTable`

A job's transaction counted as open for its whole run, and no table's horizon passes an open transaction. A session in `WAIT FOR JOB` held one too.

A pinned job is no longer counted: its pin keeps its tables. That was safe only after [T8](T8-job-builds-on-a-collected-version.md) and [D5](D5-vacuum-deletes-files-in-use.md). A job that reads a table
outside its pin, as a list of the catalog does, counts as before. `WAIT FOR JOB` lets go of its snapshot unless it is inside `BEGIN` or the transaction needs it. `VACUUM` warns when something holds it back.
