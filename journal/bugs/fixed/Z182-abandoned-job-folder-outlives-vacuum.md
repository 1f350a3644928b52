# Z182. The folder of a table that a job never committed outlives VACUUM

Status: fixed
Found by: a developer (a model), following a lead on jobs
Test: `RetentionTest.aVacuumErasesTheFolderOfATableThatAnEndedJobNeverCommitted`

A dropped `CREATE TABLE AS` job leaves its rows in a folder of no table. So does any job of the earlier release, whose folders have
other names. No `VACUUM` could name it, so those rows stayed for a day after they were erased elsewhere. The test found both files.

Once no pin holds it, such a folder now goes at a `VACUUM ... RETAIN` of any table. It costs nothing.
