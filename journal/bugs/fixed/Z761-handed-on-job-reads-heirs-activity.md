# Z761. A handed-on job reads its heir's rows of `system.jobs` and its like
Status: fixed
Found by: a developer (a model), while fixing Z630
Test: `JobsAcrossChangesTest.aHandedOnJobCannotReadWhatItsSubmitterIsDoingNow`

`system.jobs`, `schedules`, `queries`, `sessions` and `usage` show the present, and not the job's snapshot. A job that was handed on read them as its heir.
Reading them as its submitter is no better: her jobs are the heir's by then, so a deletion by that list would delete everything.

**Fix.** Such a run fails with 55000. `BuiltInCatalog` lists the system tables that describe a snapshot, so a new table is refused until it is listed.
