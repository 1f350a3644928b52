# Z4140. An `only_new` job fails with 42P01 on a table that exists
Status: fixed
Found by: an independent tester (a model), on the fix of [Z3880](Z3880-load-joins-a-new-file-to-older-tables.md), which caused it
Test: `LaterLoadsTest.jobsThatBeginToLoadBesideCommitsAndEachOtherFindTheirTables`

If a commit landed during `SUBMIT`, the job moved to that version. But a transaction pins and bookmarks the version on which it began, so the job read another job's partial bookmark of the new one, and `RESUME` failed too.

The second check now has a new transaction (`JobTrial`). It costs nothing more, and no release had the bug. The test was seen to fail without the fix.
