# Z382. After two workers are lost at once, a subquery finds nothing for some rows
Status: fixed
Found by: an independent tester (a model), as a lead that a developer (a model) then reproduced
Test: `LostOutcomesTest.aSubqueryFindsItsRowsThoughAllWorkersAreLostWithTheirDisks`, `CallPlacementTest.everyRunOfAPredicateThatAJobRepeatsIsMarkedAsACopy`, `MovedCallsTest.aPredicateOnTheRowsOfASubqueryIsComputedOnce`

**How it showed.** A job wrote `SELECT id, (SELECT count(*) FROM macros WHERE tier::int <= t.id) FROM t WHERE ai_filter(...)`, at a gateway that cut off a fifth of its answers. Both workers were killed and their disks
emptied. In one of three runs, 149 of 6,450 rows were committed with a count of 0 for 3. Three runs with one worker killed were right, and so were four with both killed and their disks kept. `CLEAR MODEL CACHE` fails such a statement with 40001.
Another tester (a model) found it again as Z365, with two of three workers killed and left away: 5 runs of 10 committed wrong rows.

**Cause.** A subquery that can fail or calls a model runs only for the values of rows that pass the predicate, which a first run of it finds. The rows themselves meet it in a second run. If the last second's outcomes
are [lost with both their copies](P4-two-answers-when-shards-move.md) in between, and the model then accepts a row that it had rejected, that row has no partner. It is what [Z144](Z144-rows-lost-at-a-join-on-answers.md) left.

**Fix.** A query that loses a worker runs again whole, but a job keeps its finished pieces, and those could outlive the answers that they used. Now a piece that runs a [copied call](K22-failed-rows-counted-twice.md) counts only once every worker that was up while it ran has
uploaded its answers (`UploadWait`). If one of them has left, the piece is done again. So whatever a finished piece saw is in the store, where the other run finds it.

The test keeps answers out of the store, holds the job between the two runs, and kills all workers with their disks. Its `CASE` committed counts of 0 before the fix. Its other shape passed then, and guards the removal of the rule below.

Where nothing above the subquery drops rows, as in a select list or an `UPDATE`, the predicate also runs only once and its rows are shared. That came first, and is free: of 1,889 generated queries, 86 changed plans, and none its rows or calls.

**Cost.** Such a piece waits for the next upload, which comes every second. Any worker's loss redoes all the job's open pieces with copied calls, from stored answers, and not just its own. While one worker is cut off from the store or from the coordinator, such a job cannot end a stage, and `waiting_for` names the worker ([Z570](Z570-one-cut-worker-holds-a-job.md)). Jobs without copied calls do not wait.

**Not covered.** A statement that is not run in pieces relies on losing a task with the workers. If it has none on either of two workers that are lost within a second, [P4](P4-two-answers-when-shards-move.md)'s limit of two copies applies. A tester then showed that: [Z571](Z571-write-outside-pieces-loses-its-partners.md).

**What failed.** Sharing only the distinct values everywhere, and dropping the rows that are not among them, gave the right rows. But no join's keys can narrow shared rows, so 23 of 75 changed plans made
more calls, up to six times as many, with no fault at all. That is [Z292](Z292-cast-in-a-subquery-asks-about-every-row.md) again.

Marking the domain was tried next, in jobs: a row that passes the predicate but is not among the values fails with 40001. With two of three workers killed, it did stop one job of three. But the marker must come from the
same run as the subquery's values, so those were shared again. Of 221 generated jobs with a LIMIT or such a `CASE`, none changed its rows, and 31 made at least three more calls, one 16 for 1. The first version also failed jobs that had lost
nothing, because the check ran before the deferred predicate. And a job's next try keeps its finished stages, so it would meet the same error. It was dropped.

Then a job ran the predicate once wherever a row without a partner would be kept, except under a LIMIT. That left LIMITs, `CASE` and unions open, and caused [Z472](Z472-settled-predicate-asks-about-every-row.md). It is deleted, and its tests, which counted the runs in a plan, gave way to the two above.
Dropping all of a job's stages after two losses was considered too. A coordinator that takes over cannot know what was lost meanwhile, so every takeover would have started afresh.
