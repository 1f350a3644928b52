# Z4302. A load in a transaction judges a later file by the time of BEGIN
Status: open
Found by: an independent tester (a model), as what remained of [Z4143](Z3880-load-joins-a-new-file-to-older-tables.md)
Test: `LaterLoadsTest.aFileWhoseFolderArrivedSinceBeginLosesNoRow`

`now()` was the time of `BEGIN`, while files are listed when the load runs. So `valid_from <= now()` rejected the rows of a file that had arrived in between, and the file was recorded. A driver without autocommit puts every load in a transaction.

**What is fixed.** `aFileThatArrivedSinceBeginIsNotJudgedByItsTime` was seen to fail first in its five forms.

- A load that is its transaction's first statement, not counting `SAVEPOINT`, reads the clock after its listing, as one on its own does. Nothing has seen the earlier time, so this part needs no judgement.
- A later one cannot move the clock. It fails with 40001 if it compares something with `now()` so that later rows are left out ([Z4422](Z4422-value-counts-as-a-test-of-now.md)), and would record a file whose time is after `now()`. On a disk that is the inode's time, which a rename moves.

**What is left.** No store says when a file first showed in a listing. A later statement still misses a file that came with its folder, an upload in parts that began before `BEGIN`, and any file if the store's clock is behind by more than the gap.
It also misses a test that is turned round, as by `NOT EXISTS (... expires > now())`, `ts - now() <= interval '0'` or `least(ts, now()) = ts`, and one of `current_date` across midnight.

| rejected, by reasoning | fault |
|---|---|
| leave later files new | A client that uploads a file within its transaction, loads it and deletes it would silently get no row |
| refuse every such load after the first statement | Takes away `TRUNCATE` and then a load, in one transaction, which is right if no file arrives meanwhile |
| give the load its own `now()` | Later statements look for the rows that it stamped by `loaded_at = now()` |

**Cost.** The error also stops a load whose later file has only old rows. A transaction that starts with a load of new files has a `now()` that is later than its `BEGIN`.
