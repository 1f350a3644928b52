# One key for all random answers

**Problem.** An answer above temperature 0 belongs to one row, so its key must say which. Five mechanisms did that:

| Calls | Key |
|---|---|
| Straight above a scan | The fragment, the file and the row's place in it |
| Others in a job | The row's place in a staged file |
| In a materialized view | The row's origin, traced through the finished plan, in three variants |
| In the trials of a LIMIT | The origin, as one more argument |
| All the rest | A counter, which held for one run |

Each also had the number of the call site, which the plan gives. So what a user paid depended on the plan. Jobs bought answers again after a restart, a race or a restore
([Z3801](bugs/fixed/Z3801-job-buys-random-answers-again.md), [Z4244](bugs/fixed/Z4244-first-match-buys-random-answers-again.md), [Z4245](bugs/fixed/Z4245-more-jobs-buy-random-answers-again.md), [Z4203](bugs/fixed/Z4203-raced-job-buys-random-answers-again.md), [Z328](bugs/fixed/Z328-restore-buys-samples-again.md)).
A view replaced its own ([Z4463](bugs/fixed/Z4463-random-answers-of-a-correlated-union.md)), and four rules had a switch that held views and old jobs to 0.4.0's plans ([Z3580](bugs/fixed/Z3580-random-answers-of-jobs-under-a-limit.md)).

**Decision.** Keep the fourth. `KeyRandomAnswers` gives each random call a digest of its number in the text and of its row's origin. The call is then a pure function, and enters the table of outcomes like any other.
This supersedes the part on random answers in [row identity](row-identity.md#random-answers).

## Where the pass runs

| Option | Why not |
|---|---|
| Last, as for views | The origin must then be traced through row numbers, trials and copies that decorrelation has made, and Z4463 was one such gap. Site numbers and the order of a join's sides follow the statistics |
| First, on the bound query | A call in `ai_error` is matched to its twin only once subqueries are joins, and both need one key. PostgreSQL's rows are known by the columns that are read, which takes pruning |
| **Once subqueries are lateral joins** | Chosen. No rule before it uses statistics on a query with a random call. The price is that those rules and the binder's numbering are now a stored format, which `KeyRandomAnswersTest` pins |

Only the third was built. The key decides how many answers a query gets, which the plan used to decide. The first idea, that a call belongs to the row that its node reads and to every outer row, was too simple in two places, both found by reading the rules:

- In `ON t.name = ai(n.body)`, a key for each pair would turn a hash join into a call for every pair. A call that is a join's only key belongs to its own side.
- A condition that is pulled out of a subquery is tested once for each inner row. `Decorrelate.formOf` says which form a subquery will take, without statistics.

One count did change. A random condition in an inner join's `ON` used to be lifted above all the joins around it. It now has one answer for each pair that it is written about: 9 calls for 17 in a join of three tables.

Every relation now has an origin. Text files count their rows from each range's first byte. A recursion carries a digest from round to round, so an endless one still streams. Sorts and LIMITs pass the origin on.
Numbering equal rows would have served for all of these, but it needs the whole input. It remains for PostgreSQL and system tables, in jobs and views.

## Moving what was paid for

A view's answers cannot be bought again, and the store has only hashes, so no upgrade step can compute the new keys. It only notes how each view was keyed, and which jobs were unfinished.
Their calls then carry both keys. The two have different owners, so the row's node looks under the earlier key, and offers what it finds to the owner of the new one. A view goes on looking until a refresh under `model_cache = 'off'`. An answer that has been copied no longer depends on the plan.

| Option | Why not |
|---|---|
| Old views keep their keys for ever | Every answer would go on depending on the plan, new ones too |
| Derive the old key from the new origin | The old key follows the finished plan, so only that plan gives it |
| Stop looking after one refresh | It was built first, since such a view could then list candidates under a LIMIT. An independent tester (a model) emptied a joined list for that one refresh, and the view lost all 40 answers |

The earlier keys are therefore traced through today's finished plan, by `EarlierViewKeys`. That passes through sorts and LIMITs where 0.5.0 gave up, since a key that was never stored is only a miss. So the switch for old plans could go.
An unfinished job's scans still number their rows for this, in `EarlierRowKeys`. Staged rows of a join get new files, so their answers are bought again.

**Measured** with a gateway that numbers its replies. Each release created the views and refreshed them after an `OPTIMIZE`. The new build then opened its store and refreshed them twice.

| Written by | Views | Whose answers that release kept | Of those, kept by the upgrade with no call | Calls of the second refresh |
|---|---|---|---|---|
| 0.5.0 | 200 generated, 40 written | 168 | 167 | 0 |
| 0.4.0 | 80 generated, 40 written | 68 | 67 | 0 |

The exception is the join of three tables above, which made no call but kept 9 of its 17 answers. Five views of 0.5.0 over PostgreSQL kept all theirs.
Of six jobs that 0.5.0 stopped after 60 answers, five bought none again: a scan, an `UPDATE`, groups, and a view's `CREATE` and `REFRESH`. A join bought all 60.

**Views from before 0.4.0** stored their random answers under past statements, and keep them only by keeping their pieces. The first version gave those up, on the wrong guess that no release had kept them across an upgrade.
0.5.0 did lose those of 0.2.0, but kept those of 0.3.0, and the new build replaced them all. Now such a refresh also plans the query without keys, only to recognise the old pieces, and goes on in pieces while it has any.
Seven views with random answers of the real 0.3.0 then made no call, with or without 0.5.0 in between. They lose an earlier answer when its source file is rewritten, as in 0.5.0, which also lost the later ones.

**What stays.** `StageKey.IdentityAsPlace` is needed to recognise such pieces. `OldJobs` and `UnlabelledCopies` were on the list of code to delete, but hold no job to a plan. One pins the versions that an old job reads, and the other stops it from ordering an enum wrongly. Without them such a job could fail or give other rows.

## A generation belongs to one view

A view's answers were kept under its name for a day, so that a failed `CREATE` did not lose them. A dropped or renamed view therefore passed its answers to the next of that name, with three effects:
two views shared random answers, replaced answers came back ([Z4464](bugs/fixed/Z4464-new-view-forgets-how-its-answers-are-keyed.md)), and the new view took another user's name into its keys ([Z363](bugs/fixed/Z363-remade-view-shares-no-answers.md)).

Now a view's commit takes its generation, and no other view can. A `CREATE` inherits only from one of the same user and name that never committed. A refresh under `model_cache = 'off'` moves the view to a new generation,
since overwriting would leave the old answers of rows that it did not select. A remade view pays for its random answers, and for what the shared store lacks.

## What it costs

CPU seconds of all nodes for one query, in the last three of four alternating runs, with two workers on a busy machine. No query makes more calls.

| Query | 0.5.0 | Carrying each file's name | Now, with its hash |
|---|---|---|---|
| 100,000 calls above a scan | 7.0 to 15.8, in six runs | 8.0 to 13.4 | 10.1 to 13.4 |
| 10 million rows joined to 1 million, of which 1,000 reach the call | 3.4 to 4.7 | 11.0 to 12.0 | 5.1 to 6.9 |
| The same over a `UNION ALL` of 20 million rows, with 2,000 calls | 6.2 to 7.5 | 28.3 to 30.1 | 9.6 to 11.3 |

The digest and the table of outcomes are lost in the noise of a call, which takes about 100 µs. A row that is dropped after a join costs about 0.2 µs more.
A union first gave each row a SHA-256 digest, which took 25.0 to 25.4 s even with the hash. Its branches now share plain columns. The pass leaves a query without random calls alone.
