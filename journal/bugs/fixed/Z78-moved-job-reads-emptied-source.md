# Z78. One other write makes a job empty its target, or skip its day

Status: fixed
Found by: an independent tester (a model), on the fix of J1
Test: `OvertakenJobsTest.aJobWhoseSourceWasEmptiedByADeleteDoesNotEmptyItsTarget`, `OvertakenJobsTest.aJobThatLosesARaceKeepsItsSourcesAndSparesWhatOthersWrote`, `OvertakenJobsTest.aJobThatLosesARaceKeepsItsTime`, `OvertakenJobsTest.aJobFailsIfARowAndWhatItReadsForItHaveBothChanged`, `RebindingTest.aJobThatDeletesDoesNotGoOnWithASourceThatIsNoLongerItsOwn`

The first fix of [J1](J1-job-reads-two-snapshots.md) moved a job that lost a race to its sources' later rows and a later `now()`. A
sync whose staging table had been emptied for the next load emptied its target (`expected: "2synced 3synced" but was: null`), and a
job over `current_date` that ran past midnight changed no row. Counting truncations cured only `TRUNCATE`.

## The design

Neither reading is right alone. The old sources delete rows that were added with their parents, and the new ones are not what was
submitted. So a job again reads its sources and time as at `SUBMIT`, with its target as it now is, and `Recheck` takes out what
only that mixture would do.

| | target at `SUBMIT` | target now |
|---|---|---|
| sources and time at `SUBMIT` | first | own |
| sources and time now | stale | later |

The first and the later reading saw real snapshots. A change of the job's own reading is made if either has it too. Any other is
contested and left out, which is what happens to a row that is added when no race is lost. If the first reading had a change that
both the own and the stale one lack, then its row and its sources have both changed. A contested change with the same join key may
be its successor, and the job fails with 40001 instead of dropping it. Where the job sets one column and the other writer has only
set that, the job counts as having come first.

`Decisions` names a change by a hash of its inputs, not of its values, so no reading makes the calls, draws or times that go into
values. `Versions` gets the other readings by swapping the scans of the bound query, by field id. Readings go to scratch tables
and are compared in SQL. Nothing is run if the plans show that the own reading is the first or the later one.

A source that has been truncated or replaced [confirms nothing](Z137-reloaded-source-overwrites-new-rows.md).

## What was rejected

- Failing whenever a source changed before the target did. It is sound and needs no data, but a job between two busy tables would
  never commit, nor would one on a busy table whose condition reads the time.
- Comparing the new values. They differ with each `now()`, `random()` and sample, and cost calls.
- Pairing a lost change with any contested one. One row erased from both tables and another added to both then failed the job.
  The join key tells them apart.
- A first version hashed the row's file name, which a `MERGE` tests for NULL, so every rewritten row looked new.

## A random check

250 random races set one of 13 statements against a transaction on both tables, and compared each row with the two serial orders. 225
matched, and 22 failed with 40001 and wrote nothing. In two, the other writer updated a row that the job had yet to insert, which ends the same without a
race. In one, it added to the only column that the job sets. That counts as setting it, so the job left the row alone and said so.

## Cost

Up to four more runs of the statement's joins and conditions for each lost race, and 200 bytes or so of scratch rows for each
change. A job with contested changes redoes all its pieces, from stored answers. A job now fails with 40001 where the same row and
its source rows have both changed, or where chance picks its rows inside a subquery or a `WHEN` clause and a source changed. Both
committed before, on other rows than were submitted.

Rows have no identity, which leaves two gaps. A row whose join key another writer changed counts as a new row. And a new row that
equals an old one in all that an update reads and sets is updated like that one. A job that fills a materialized view still moves
as a whole.

Two tests asserted the later rows, and now assert those of `SUBMIT` or the other writer's: the last case of
`aJobThatLosesARaceSeesAllOfATransactionOrNone`, and `aJobThatLostARaceKeepsTheVersionsThatItCompares`.
