# Z236. A job over a pattern of files deletes a row that came with a new file

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobSparesARowThatCameWithANewFile`

The later reading of [Z78](Z78-moved-job-reads-emptied-source.md)'s fix kept the job's matched files, so it agreed with the job's own: `2new 3old` for `2new 3old 9new`.

It now matches patterns, and looks up external tables, anew. If it cannot be bound, it confirms nothing. Cost: a listing for each try.
