# A CI run that hung

A run of ad65fbf6 printed nothing after its first minutes, and was stopped after 90. The same commit had passed in 18. The end of its output showed
two of the three test processes of `storage/tables` finishing, and no result for the module, so the third was stuck in a class that had started earlier.

**Wrong guesses.** `MergedCommitsTest` has waits that ignore an interrupt, but no cycle among them. Reading Parquet and Iceberg with Python's Arrow never hung in 485 runs.

**The cause,** as far as a log without stacks can show it: `ExportsTest.parquetFromPandasAndSpark` ends its script with pandas' `to_parquet(partition_cols=...)`. One of Arrow's threads frees a NumPy
buffer after that call returns, and needs the interpreter's lock for it. Python 3.13 parks such a thread for ever once it has begun to exit, and Arrow's exit handler waits for the thread.
gdb showed both stacks. Arrow knows hangs of this kind (apache/arrow#50482). The test waited for the process without a limit.

| The statement alone, on a loaded machine, with pyarrow 25.0.0 | Runs | Hung |
|---|---|---|
| Then an ordinary exit | 405 | 7 |
| Then `os._exit(0)` | 8,263 | 0 |

**The fix.** Every test's script that loads Arrow ends with `os._exit(0)`, which a failed script never reaches. Every test now has a timeout, ten minutes unless it names
another, and prints all stacks when that passes. A test process that ignores it is ended after an hour.

## A test that failed on an idle machine

`PlanningEffortTest.theSampleOfExplainObeysTheTimeout` expects a timeout of 1 s to end an `EXPLAIN`, and once got the plan. Its sample alone took 0.9 to 1.5 s, so the test was wrong: nothing had overrun.
It now samples twenty such terms. Those took 27 s without a timeout, and were ended after 1.1 s with it. The client still waits only 6 s.

## A test that took another model's file for its own

`RenewedAnswersTest.aClearErasesTheAnswersThatItsCommitRetires` failed once in a full run, and its report was lost. The first guess, a new test in that class, was wrong: it runs last.
The test takes any new folder under `answers/` for its statement's. The test before it buys answers from another model, and can end before the second's upload. Repeated as a pair, they failed 3 times in 30,
and one report listed two folders, of which the clear had rightly erased one. Each test now begins by clearing every model's answers, which also ends their uploads. The pair then passed 70 times in 70. No assertion changed.

## Three failures at a load of over 100

A full run beside eight testers' clusters failed three tests, all on a time limit. In `LargeArgumentsTest`, the `SET` of the next timeout was itself ended by the last one, of 60 ms. That could happen in any long pause, so the `SET` is now repeated on 57014,
and the closing `SELECT 1` always gets the longer of the test's two timeouts. The statements under test keep theirs. `JobsTest` did not get 300 answers in 10 s, and a case of `SessionMemoryTest` passed its 120 s. Those two are unchanged.

## A timeout on a machine with a slower disk

A commit that had passed in 26 minutes took 38 elsewhere, and `SessionMemoryTest.rowsThatOpenTransactionsHaveInserted` needed 150 s of its 120. Modules that only compute
took the same time on both machines (`cluster`, 91 s and 90 s), and those that write files did not (`calls`, 240 s and 139 s). So the disk is the likely cause; that machine could not be measured.

The test's 30 transactions insert 7,500 rows of 60 kB, and stay open. A profile showed half of the coordinator's time in writing small files. Each holder of spare memory took a third of what was left,
so the later transactions got too little to hold one row.

| Change, each on top of the last; single runs on a busy machine | Time |
|---|---|
| None | 69 s |
| The more holders there are, the smaller the part of the rest that each takes | 57 s |
| Tests keep their files in `/dev/shm` where that is large | 51 s |
| A faster check of a text's width in `Footprints` | no gain in the profile; undone |
| The test's sessions insert six at a time, with the same rows, heap and limit | 14 to 17 s |

The wrong guess was that files were most of it: the rest is 7,500 round trips, one after another.
