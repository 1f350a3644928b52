# Z4302. A load in a transaction judges a later file by the time of BEGIN
Status: fixed
Found by: an independent tester (a model), as what remained of [Z4143](Z3880-load-joins-a-new-file-to-older-tables.md)
Test: `LaterLoadsTest.aFileWhoseFolderArrivedSinceBeginLosesNoRow`, `LaterLoadsTest.aFileThatArrivedSinceBeginIsNotJudgedByItsTime`

`now()` was the time of `BEGIN`, while files are listed when the load runs. So `valid_from <= now()` rejected the rows of a file that had arrived in between, and the file was recorded.

A load that is its transaction's first statement reads the clock after its listing. For a later one, 0.5.0 compared each file's time with `now()`. That missed a file that came with its folder, an upload in parts, a store whose clock is behind,
and any test that was turned round, as `least(ts, now()) = ts` is. No store says when a file first showed in a listing.

Under [the declared rules](../../which-files-load.md) such a test needs `may_drop_rows`, and fails with 25001 after the first statement. Files' times are no longer used. That takes away `TRUNCATE` and then such a load in one transaction; `clock_timestamp()` serves there.

Leaving later files new was rejected, since a client that uploads a file within its transaction would silently get no row. So was a `now()` of the load's own, since later statements look for the rows that it stamped.
