# Bugs

One file for each bug, named by its id: whether it is fixed, who found it, its test, the cause, and what was tried. Open bugs are in this folder, and the others in [fixed/](fixed). An open bug's test is marked
`@KnownBug`, and the bug is among the [known issues](../../docs/known-issues.md). A test whose failure depends on a race, the heap or the machine's
speed is marked `intermittent`, and stays a skip when it passes: remove the mark with the fix. A shared design is told in one entry, which the others link to.

## Who tried to break the fixes

Independent testers (models) each read a group of fixes, and tried them on real clusters for about 30 minutes. Most of what they found were
regressions, or holes in a fix. Every group had some, so a fix that nobody has tried is less sure than its test suggests.

| Fixes | Finds | Still open |
|---|---|---|
| Which failures are a row's, and which the gateway's | Z60 to Z69 | |
| Jobs' snapshots, commits and conflicts | Z70 to Z76, Z78 | |
| File readers, backups, the operator's tools and links | Z80 to Z88 | Z84 |
| Stored answers and cancels | Z100 to Z104 | |
| Privileges, the planner and jobs' pieces | Z110 to Z117 | |
| VACUUM, budgets, a client's row limit, and the mends of Z71 and Z78 | Z120 to Z126 | |
| Z78, Z122, Z123, J1, F3, Z162 | Z230 to Z237 | |
| P4, Z90, Z91, A15, Z130 to Z133 | Z240 to Z244 | |
| H2 to H4, H7, H12, H13, X2, X3, X5, K2, K3, Q9, B7, R5 | Z250 to Z252 | |
| Z126, Z200, Q1, G2, K8, K9, K17, M7, M8, M12, M13, Z143, K25, Z115, Z165, Z168 | Z260 to Z264 | Z264 |
| G12, G14, P7, S5, S7, C1, C5, C16 to C18, C24, P11, K22, Z240, Z241 | Z270 to Z274; K22 counted too few | |
| Z230 to Z236, Z137, Z138, Z166, Z180, Z141, Z142, Z144, Z145, Z134, Z252, P10 | Z280 to Z285 | |
| Q8, F14, K21, H6, H11, Z260, Z261, F8, V5, V11, Z181, M14, K4 | Z290 to Z293 | |
| K20, K28, G11, Z135, Z139, Z161, Z242, Z244, and seven runs of the promise check | Z300 (in G11's entry) to Z303 | |
| Z280 to Z284, Z290 to Z292, Z6, Z182, Z190, Z201, Z210, Z211, Z220 to Z223, Z251, K24, M10, H16, F9 | Z360 to Z364, and Z382 again | Z363 |
| Z400 to Z405, Z328, Z413, Z340 to Z343 | Z430 to Z434 | |
| Z90, S12, K27, Z390, Z391, K22, Z380 to Z382, K13 | Z440 to Z444 | |
| Z311, Z313, Z331, Z344, Z345 | Z450 to Z454 | |
| F14, Z202, M13, K9, Q3 | Z480 to Z483; F14's fix was undone | |
| Z433, Z434, Z192, Z363, and the speed of G11's | Z490 to Z492; Z363's fix was undone | |
| Z360 to Z362, Z312, Z382, Z315's resume, Z408, K28, Z430 to Z432 | Z470 to Z474 | |
| Z452 to Z454, Z510, Z480 to Z483, Z490, Z491, K10's groups, Z191, Z332's warning, C12 on HTTP/2, C17's parts a and d | Z560, Z561 | |
| Z382, Z472, Z470, Z341, Z471, Z474, by three testers | Z570, Z571, Z581 to Z584, Z611, Z613; Z470's fix was undone | |
| Z534, Z537, Z575, Z530 to Z532, Z586 | Z601, Z620, Z625; Z537's fix was undone | |
| Z547, and the two undoings | Z630 | |
| PR3 to PR7, PR10, K6, Z407, Z536, Z560, Z820, Z822, `only_new` and REST catalogs | Z920 to Z926 | |
| Handed-on and raced jobs, collected lists, volatile functions, views' proxies and the audit | Z940 to Z948 | Z947 |
| The table of outcomes, pools, Z90, PR1, Z740, Z741, OAuth and the bill | Z960 to Z963 | |
| Deadlines, flex, both batch APIs, OAuth and a restored copy | Z1145, Z1147, Z1150 | Z1150 |
| Resource groups, slow workers, rolling restarts and small queries on S3 | Z1180, Z1181 | |
| Z664, jobs under a feed, the refresh by rows, collection and the history of jobs | Z1200, Z1201 | |
| An upgrade; PR2, PR8, PR9, PR11, S12, K20, K22, Z455, Z470, Z570, Z584, Z821, and the mends of Z660 to Z663 and Z920 to Z963 | Z1220 to Z1223, Z1280, Z1281, Z1290; Z117's test could not fail | |
| Page indexes, totals from manifests, the scan kernels and the everyday proxy | Z1240 to Z1242 | |
| Compacted answers, request templates, the reply reader and the HTTP/2 writer | Z1260 to Z1265, Z1310 | |
| The rows that Z364 and the narrowing of K9 and Z410 return | Z1320 | |
| Automatic merges, row identities and deadlines | Z660 to Z664 | |

VACUUM's fixes held through 684 writes beside 167 VACUUMs on two coordinators. The row limit's fix matched a plain SQL function in 8,031 random queries.
Three testers of the whole system at 63404d2f met the earlier fixes on S3: in seven runs of the promise check with 87 faults, in upgrades and restores, in logins and in the console. They found Z130 to Z145 and Z160 to Z168.

Three more at ad65fbf6, on faults with a local store, the life of stored data, and what programs write and read back, found Z310 to Z317, Z325 to Z332 and Z340 to Z345.
The promise check ran eleven times there. At 5e44a2d9 it ran on six profiles, with 100 s of faults each: four passed, one showed K10, and one Z510.

The last three, at 5f408dd7 to d20fa891, on model functions and clients, the operator's tools and the record of every promise, found Z520 to Z523, Z530 to Z537 and Z545 to Z550. [The closing checks](../closing-checks.md) followed.

**Not tried by a tester:** Z183, Z473, the narrowing of M8, and the mends from Z1140 on, most of which their finders wrote. Only their own scripts were rerun for Z523, Z582, Z84, Z136, Z140, Z160, Z163, Z164, Z167, Z237, Z243, Z250, Z262, Z263,
Z270 to Z274, Z283, Z285, Z293, Z301 to Z303, Z310, Z314, Z316, Z325 to Z327, Z329, Z330, Z440 to Z444, Z450 and Z451.
Of the earlier fixes, no tester names A1, A5, A6, C20, E1, E3, G1, G13, H17, J4, J8, J9, K14, K15, O1, P6, R4, R12, S6, U1, Z7, Z8, Z45, Z92, or most of the mends from Z80 to Z125.

**Leads that are left, each seen once or only read:** a materialized view over Iceberg fails `REFRESH` with 42804 after an `int` becomes a `long`; `ai_translate` with a language for each row may not pack; a bare number for a text field is printed as `1E+3`; `char(n)` labels from several files are paid for again;
a worker that keeps crashing may starve a job with a copied call; an unused `random()` in a union fails a raced job with 40001; `ProxyStore.refute` deletes proxies that a running job may need; a write whose quota changed every 2 s, with a bare 400 for a tenth of its texts, had not ended after 171 s.

## Testers of 0.7.0

Three independent testers (models) each tried a part of 0.6.0 for an hour. They found Z6900 to Z6902, Z6920, Z6921 and Z6940 to Z6943. Three others then tried the fixes for half an hour, on real clusters.

| Fixes | What was found | Still open |
|---|---|---|
| Pipelines, loads, connectors and `strip_*` | Z6960 to Z6966, of which four came with the fixes | |
| Views' answers, policies and queries | Z6980 to Z6989, all in views | Z6986 to Z6989 |
| Backups, commits, calls and search | Z7000 to Z7002 | Z7000, Z7001 |

No tester has tried the mends of Z6960 to Z6966 and Z7002. Nor has one run the fixes of Z5920, Z6000, Z6001, Z6005, Z6105, Z6112, Z6202, Z6204, Z6206, Z6260, Z6354, Z6450, Z6452, Z6558, Z6602 to Z6609, Z6940, Z6941 or Z5921.
The tests of the views' fixes were not seen to fail first, though their finders' scripts were. The testers read the changed tests of their parts, except those of `strip_*` and the pipelines' unit tests, and found none looser without a reason.

Leads that nobody has followed:

- Setting `logprobs = true` on a model replaces its views' random answers, with no error. So does `REFRESH ... WITH NO DATA` of a view below.
- The nightly recipe stores zoned times in a `timestamp`, so it may drop a newer change in autumn's repeated hour.
- An empty S3 object that is named like a drop folder may make `only_new` load nothing.
- `ALTER CATALOG` during a repeatable read may give a second PostgreSQL table another snapshot.
- JDBC's `FETCH ALL` with a fetch size fails with 57014 if its cursor is closed first. `COPY FROM STDIN` takes text that starts like a zip file for one.
- Workers that live under an hour never sweep expired answers, and one namespace's error ends the sweep for the rest.
- Four scheduled starts that hang on a silent bucket may hold up all of that user's schedules.
- One stalled probe of the store may cost a healthy follower its jobs. A backup's check of answers may spill them to the temporary folder.
- `MERGE ... ON false` with a deadline sends no batches.

## Testers of 0.6.0

Each group of fixes was tried by a helper (a model) who had not written it, on real clusters and beside 0.5.0. Every group but the exports had holes or regressions again, and so did the first mends of loads and replies.

| Fixes | What was found | Still open |
|---|---|---|
| Which files a load takes | `NOT IN` against a NULL, an aggregate's `FILTER`, odd folders (Z5250), tests against the session (Z5252), matches without a key (Z5470) | |
| Columns by name | Empty Parquet files, renamed folders, names that end in a number, wrapped rows, padded ids, Z5251 | |
| Replies | Cut embeddings, probes that spent budgets, a notice that broke a model, Z5270, Z5272, Z5201 | |
| Thoughts and sight | Fenced drafts (Z5263), two more markers, unbounded probes | |
| Random answers | A partial first refresh lost a view's answers. A review found that views from before 0.4.0 lost theirs | |
| Views and shared answers | Tables' sizes (Z5305), overflows in hidden rows (Z5306) | |
| Draws, lakes and exports | Nothing lost, wrong or leaked | |

No tester has tried the fixes of Z5212, Z5250, Z5251, Z5270, Z5306 and Z5322, or the move of answers of views from before 0.4.0.

An independent tester also recorded clients under faults, once for each new seed, on commits from b7d6c7d3 to 6c82886c:

| Check | Seeds | Faults | Breaches |
|---|---|---|---|
| Promises: `mixed`, `jobs`, `shapes`, `fallback`, `calls`, `rest`, `s3` | 570101 to 570105, 570113, 570114 | 118 | One, in `mixed`: Z5212 |
| History: `tables`, `calls` | 570106, 570107 | 21 | None |
| `bench faults` | 570109 | 19 | None |
| The overnight job, 400,000 rows, through five killed workers and a killed coordinator | 570108 | 6 | None |

The fixes cost the reference job nothing that shows. In three alternating runs on 32 idle cores, 0.5.0 took 75.0, 74.4 and 74.1 s, and 6c82886c took 73.9, 74.1 and 74.0 s. Their nodes used 239, 231 and 218 s of CPU, and 227, 236 and 221 s.

## Testers of 0.5.0

Three independent testers (models) took the core, the connectors and the operator's tools of 0.4.0, and found Z3000 to Z3010, Z3020 to Z3035 and Z3040 to Z3052. Five more tried the fixes.

| Fixes | Finds | Not tried |
|---|---|---|
| Outside tables | Z3300 to Z3305 | Z2110, Z2113, Z2504, Z2508, Z2511, Z2518, Z2519; the triggers of Z2500, Z2503, Z2505, Z2509, Z2108 and Z2109 |
| Calls and batches | Z3320 to Z3324 | Z2462, Z2605, Z2606, Z2460, Z2464, Z2455, Z2100, Z2101, Z2008, Z2208, Z2107, Z2454, Z2012, Z2450, Z2106 |
| Loads, exports and commits | Z3340 to Z3348 | Z2200, Z2001, Z2157, Z2206, Z2301, Z2302, Z2304, Z2752, Z2754, Z2755, Z3020 to Z3024, Z3030; the triggers of Z1466, Z3026, Z2351, Z2006, Z3032 and Z3052 |
| The store, backups and the upgrade | Z3360, Z3361 | Z2353, Z3201, Z2550, Z2552, Z2554, Z2555, Z2559, Z3051, Z2600, Z2003, Z2004, Z1702; the triggers of Z2553, Z2560 and Z2601 |
| Views and queries | Z3380 to Z3384 | Z2010, Z3002, Z2650, Z2603 to Z2613, Z2014; the triggers of Z2651, Z2657, Z3000, Z1720 and Z1781 |

At dfc4c002, the finders' 49 scripts of lost data and wrong answers ran once: 362 checks held. Z2601's script stopped early, and its page has the replacement.
At 6c3a8149, 16 scripts of loads, order, resource groups and jobs' waits held all 89 checks. G20's and F20's were among them, and returned rows again, none wrong.
An overnight job of 10,000 rows, twice with a deadline and twice without, gave every row right through a wiped worker and killed coordinators.

Three more testers took the whole of 3d342936, and so met those fixes and their mends.

| Part | Finds | What held |
|---|---|---|
| The core, and the record of promises | Z3400 to Z3406 | Six runs with 46 faults, three on a distributed MinIO, lost no acknowledged row. About 48,000 intervals of estimates covered the truth 96.2 to 99.8% of the time, by shape |
| Clients and connectors | Z3420 to Z3425 | Parquet from three writers, 1,500 CSV loads beside 0.4.0, 30 random pools, and exports under faults |
| The operator's tools | Z3440 to Z3445 | Upgrades, killed backups and restores, 21 kinds of stopped job, 13 days of a schedule, erasure, and the console's Cancel in a browser |

Six testers then tried the next fixes. Every group had regressions.

| Fixes | Finds | Not tried |
|---|---|---|
| `only_new` | Z3620 to Z3627 | S3, Parquet, and kills in a load |
| Its mends, Z3004, Z3048, and the mends of Z3640 to Z3645 | Z3700 to Z3705 | Z3626, Z3627, Z3047, and Z3004 at full size |
| Z2002, K28, Z2032, Z3200, Z3401, Z3402, Z3441 to Z3445 | Z3640 to Z3645 | Z3200's three faults |
| Calls and lists under a LIMIT | Z3660 to Z3666 | Z3192, Z3195, Z3565, and leaks through views |
| Calls, batches and outside tables | Z3680 to Z3682 | Packs, a silent store, vended keys, reloaded keys, `verify-full`, the console, and many large inputs at once |
| Rate control, budgets, and the mends of the LIMIT | Z3720 to Z3724 | Z2033, Z3104, and the mends of Z3660, Z3662 and Z3665 |

At 8497e04b, the 49 scripts of lost data and wrong answers held 361 checks. Z2601's stopped early, and Z2106's showed a regression from Z3147's fix, after whose mend it passes.
`bench cut-writes` lost and doubled none of 1,461 rows through 50 kills and 656 other cuts.

Three further testers took the whole of fad1d405. [The finders' scripts](../bug-scripts-on-0.5.0.md) ran there too.

| Part | Finds | What held |
|---|---|---|
| The core | Z3800 to Z3805 | About 9,000 generated queries with a LIMIT gave PostgreSQL's rows. All 38 unfinished jobs of 0.4.0 committed, and 35 paid nothing again. Packs, erasure through a cut, 2,800 partitions, hidden rows and proxies in views |
| Clients and connectors | Z3820 to Z3827 | Racing loads and exports through 19 kills, expiring keys, PostgreSQL's TLS, paged lists of batches, large JSON, and the console's API on two coordinators |
| The operator's tools, and [the record](../promise-check-on-0.5.0.md) | Z3840 to Z3843, Z3881 | Restores, also beside `VACUUM` and with outside catalogs, swapped stores, killed upgrades, and certificates |

Five testers then tried the fixes. Again, every group had regressions.

| Fixes | Finds | Not tried |
|---|---|---|
| Z3188, Z3540, Z3547, Z3525, Z2712, Z3140 | Z4100 to Z4103 | That Z2712 erases the files; real functions of 0.2.0 |
| Z2022, K27, P7, Z2030, and exports | Z4120 to Z4123 | The firing of K27's timer; 15,000 requests a second |
| `only_new` | Z4140 to Z4145 | Z3186, Z3825, and the triggers of Z3500, Z3502 and Z3704 |
| The planner | Z4160 to Z4162 | Z3566, Z3503, and Z3805 under faults |
| The mends of those, Z3881, Z3843 and Z3548 | Z4180 to Z4183 | The token limit under load after Z4120 |

The last three testers took the whole of f607b5d2. Each found bugs that 0.4.0 has too, so more are surely unknown.

| Part | Finds | What held |
|---|---|---|
| The core, and the record | Z4200 to Z4204 | Eight runs with 128 faults and new rules for schema changes, token limits and budgets; about 1,000 races of writes and schema changes; ten days of moved clocks |
| Clients and connectors | Z4220 to Z4227, Z4310 | JDBC beside PostgreSQL, 2,048 raced cancels, about 1,280 filters on outside tables, attachments, and the console on two coordinators |
| The operator's tools | Z4240 to Z4245 | Upgrades and restores of four releases; half-done jobs of 0.4.0 in 37 shapes, with nothing bought again; backups beside `VACUUM`; nine changes of an API key |

Three testers then tried the fixes. They found eleven regressions, and four fixes were undone for them: those of Z3561, Z3563, K17 and Z3940.

| Fixes | Finds | Not tried |
|---|---|---|
| Loads, the readers of files, and Z4243 | Z4420 to Z4422 | Amazon S3, real Hudi tables, zip archives over 4 GB |
| Z3147, Z2458, Z3561, Z3563, K10, Z3540 | Z4440 to Z4444, Z4365 | The replay of a plain query for K10 |
| K17, Z3940, Z4200, Z4201, Z4204 | Z4460 to Z4464 | S3, lakes and PostgreSQL as sources |

A fourth tried their mends, and found two more regressions: Z4520, for which Z4464's mend was undone, and Z4521. [The closing checks](../closing-checks-of-0.5.0.md) found Z4500 and Z4540.

No tester has aimed at Z3404 to Z3406, Z3600, Z3601, Z3603, Z1151, Z2037, Z3197, Z3826, Z4100 to Z4102, Z4161, Z4180, Z4182, Z4183, Z4442 or Z4520.

Leads that nobody has followed:

- Once, on an overloaded machine, 52 calls arrived in a second under a quota of 50 while all nodes were replaced.
- Once, `system.usage` was 225 calls under `system.jobs`, after a kill, pauses and a cut.
- `verify` ignores a damaged `backup/source.json`.
- A running leader on S3 may write its ledgers into a store that was swapped in under it.
- The commits that prepare a materialized view or a staged model still ignore a cancel while the store is silent (by reading).
- Revoking a lake's keys every 1.5 s failed two reads. A missing `sslrootcert` is not named.
- After an insert, a view's proxy labelled every new text, while its notice said that 45% go to the model.
- 27 of 375 generated statements over endless lists gave other rows than PostgreSQL. Those that were read leave the order open.
- A job whose borrowed batches expire buys the rest live.
- A Hudi file that is named with no pattern is still read.
- `DECLARE` in a query of several statements fails without `BEGIN`. A finished `DELETE ... RETURNING` portal reports its count again.
- Joined JSON files with a later byte-order mark, gzip files padded with zeros, zip archives with bzip2 or with a first entry in `xl/`, and a zstd file of one skippable frame are refused.
- A failed job that is resumed over a day after its `cache_ttl` buys its answers again. Adding a limit for each minute stopped a gateway's calls for 56 s.
- `id > ALL (SELECT id - 500 ...)` tries every pair.
- Under uneven reasoning, one data set passed its budget by 21 to 34%, against 1 to 11% in 0.4.0. A gateway that counts refused requests gave 798 answers, against 1,235.

## Leads of wrong or lost rows that were tried

| Lead | Result |
|---|---|
| Two spellings of one file in a single `UNION ALL` load it twice | A statement may now have one `only_new` call. With a doubled slash, `file://` or a link, it failed with 0A000 and loaded nothing |
| A job of b6bea6cd loses its `AS OF` version if its model is missing | Z400 |
| A stalled commit is back-dated for `AS OF` | Two readings `AS OF` one time agreed in three tries, but a plain reading did not: Z401 |
| A coordinator that is left running through a restore in place | Z40 for the catalog, Z402 for the keeper's ledgers |
| `CANCEL QUERY` gives 57P03 beside a frozen coordinator | Only while the store is silent too: Z403 |
| `ADD COLUMN` with a default, beside a truncated source, gives 40001 | For jobs that delete: Z404 |
| A job reuses pieces after a column was dropped and added again | Z1 |
| A job keeps a merge from a lost try | The mechanisms of T2 and T8. Not tried again |
| A statement that runs again shares samples, or passes its LIMIT's allowance | Z4 and K10 |
| A library swallows an `OutOfMemoryError` | Not shown. For 45 s, 186 statements that would fill a heap failed with 53200 or 54000, and 34 joins beside them were right. No node logged that error |
| With `pack_rows`, one user's rows sway an answer that others then share | The sharing is real: a second user got all 3,000 packed answers from the store. Swaying needs a real model, and was not tried. [Packing](../../docs/guide/packing.md) is off by default for it |
| `verify` misses a flipped bit in a file of answers | Each bit of a file of 60 answers was flipped. In format 2 it found all 125,632. In format 1 it missed 413 of 81,312, all in the header, which has no checksum, and each such file still gave every answer |
| After a race, a job with answers in a `UNION ALL`, or before `IN`, skips a row on which both sources agree | Both are Z575 |
| `COPY` drops U+FEFF from its first value | It does, in text and CSV, as a byte order mark. PostgreSQL keeps it. Later values keep theirs |
| A `char(3)` default keeps its padding after the column becomes `text` | Not shown: it gave what PostgreSQL gives |
| `pg_get_viewdef` of a whole-row view shows only the old columns | Z600 |
| A nested subquery gives a false 22P02 if the middle one has no row | F14 |
| `SELECT a FROM v UNION ALL SELECT a FROM v` counts 6 failed rows for 12 NULLs | Reproduced, and as the manual says: a row that the plan reads twice counts once ([K22](fixed/K22-failed-rows-counted-twice.md)). With the call written twice, it counted 12 |
| An external table reads a renamed table that shares its folder | Z408 |
| PyIceberg misses the least integers under `truncate`, and X4's timestamps | Z407, which is open, and Z163 |

## Leads on the call path that were tried

| Lead | Result |
|---|---|
| A committed generation's answers are erased | The test's own fault: [Z6](fixed/Z6-uncommitted-generations-answers.md) |
| A replica that is adopted after a `CLEAR` brings answers back | No later statement uses that shelf, and the adopter erases it again by its marker. `AnswerStoreTest` now has the case |
| A finished reply whose tokens equal the cap fails as `cut_off` | Reproduced, and as the manual says. Such prose cannot be told from a cut answer that a gateway calls finished |
| A billed blank 200 is bought about nine times | Nine times alone and six among good rows, which is the manual's price of evidence against a row |
| A new URL gets no request after a move from one that hung | Reproduced only under `max_in_flight`, whose slots a job's hung requests keep until the `timeout`. After `CANCEL JOB` and `RESUME JOB`, the manual's steps, the first request came in 0.6 s |
| A query hangs after its frozen owner is killed | Z391 |
| `checkOverdraft` allows 125% to each statement | Z211 had fixed it. `MemoryPoolTest` now has the case |
| A model that is dropped and created again "was cleared" | Z390 |
| Another owner does not wait for a refused call that awaits its verdict | Z586 |
| A refresh after `VACUUM` of a materialized view buys its samples again | Z585 |
| One slow write of the audit's file holds each paid query of that coordinator for 5 s | Reproduced, and as [the manual](../../docs/operate/audit.md#keeping-and-losing-records) says. With one write held for 8 or 20 s, four sessions' paid queries took at most 5.1 s and warned. A plain query took at most 0.07 s, and all 567 paid ones had their record |

## Other leads that were tried

| Lead | Result |
|---|---|
| `SAVEPOINT` in a new `REPEATABLE READ` transaction waits for a silent store | It does, at either level, as `SELECT 1` does: it takes the transaction's first snapshot. `statement_timeout` ended it on time |
| 16 statements with lists of 100,000 items at once give "no worker is up" | Not shown again, with up to 32 |

## Whether the tests show their bugs

Many tests were written together with their fixes. Those of lost data and wrong answers that use real clusters were later run against nodes built from b6bea6cd.

| Result there | Bugs |
|---|---|
| Fails for the bug's reason | A5, A9, B1, B3, C8, C11, C26, F1, F2, F3, J1, J3, K5, K14, K19, M1, M3 to M5, M9, M11, O2, O9, Q4 to Q7, Q10, R3, R4, R6, R7, T1, T5, V6, V10, X1, Z1, Z2, Z4, Z22 |
| Passed, and has a new case that fails | J2's joined call |
| Failed before it reached the harm, and now fails on that | D5 and K1 (on a warning or an error code), D7 (on a race in its set-up), U4 (on an added column) |

Where the fix is a refusal, the test fails because the harmful statement goes through. Some cases of J1 and F3 pass there, since they guard against mistakes in the fixes.

**Still not seen to fail:** the tests of A7, A14, A19, F7, H15, O5, O6, O16, O17, S4, S11 and Y5, parts of those of A8, E3, U2 and Z23, and, for jobs, budgets,
stored answers and VACUUM, most of those that run without a cluster or show lesser bugs. The finders' scripts showed most of those bugs. [They were later run together](../bug-scripts.md) on the fixed code.

## Whether changed tests lost checks

A reviewer (a model) who had written none of them read these changes, from b6bea6cd to 63404d2f.

| Test or commit | Verdict |
|---|---|
| `ConsoleTest`, `ExportsTest`, `UpgradeTest` | As strict. Helpers moved to `InBrowser` and `FileReading`, and all six upgrade cases to `UpgradeContract`, with the same checks |
| `CommitRulesTest` | As strict. Its case of a replaced target went with `catchUp`. `RebindingTest.aJobDoesNotGoOnWithAnotherTableOfItsTargetsName` expects the same 40001 on a cluster, and checks the rows in place of the message |
| `AuditLogTest`, `CollectorTest`, `DriverPoolTest`, `EarlyCancelTest`, `JobEndingsTest`, `SegmentTest` | No check lost: only signatures and set-up changed |
| `ClientFixture`, `OldStore`, `Rig`, `ScriptedCoordinator`, `World` | No check lost. The 30 s and 20 ms that became fields have the same defaults |
| b974729b | Only adds checks |
| fd47b276 | No assertion changed. Its 12 tests no longer announce a fix, so each must lose its mark by hand |
| 63404d2f | As strict. The listing leaves out only unfinished uploads, and erasure is still checked on the disk |
| `ProxyTest` | Weaker: it had lost the row that gets an HTTP error. Restored, with the exact count |
| Z5's test | Weaker than the finder's script: it had no `EXPLAIN ANALYZE` and no conflict. `RebindingTest` now has both |

Another read every changed hunk of the 49 test files that lost lines after 63404d2f. Three were weaker. `CatalogTest`'s case for K28 and `MovedCallsTest`'s unordered `LIMIT (SELECT 10)` were restored.
K20's test, which was skipped on older kernels, was reported as restored too, but had been given 240 s there in place of 30. It now has 30 s everywhere, which [K20](fixed/K20-stalled-client-vanishes.md)'s later fix keeps from Linux 5.4.
`ModelDefinitionsTest` had lost its view with a constant call in the fix of C8, and has it again. `RebindingTest`, `MemoryPoolTest`, `MaterializedViewsTest`, `CsvShapeTest` and `ProxyTest` expect other results on purpose, for reasons that hold. The rest are as strict.

A third read the changes from ad65fbf6 to 5e44a2d9. The tests of Z202, Q3 and M13 had got 20 or 30 s in place of 3 when they lost their marks, and have 3 s again. `JobEndingsTest` has its job without a model back, and two Python clients flush before they exit.
Before Linux 6.15, K20's test is an expected failure, so nothing checks the four minutes that hold there. The rest are as strict.

A fourth read the changes from 5e44a2d9 to d20fa891, but for `RenewedAnswersTest`. Each expected failure that was added up to ec40ced0 was run, and failed for its bug's reason.

| Test or mark | Verdict |
|---|---|
| `PlanningEffortTest`'s larger sample | Stricter. The timeout and the client's 6 s are the same, and a sample that ignored the timeout now overruns them |
| `LostCoordinatorTest`'s narrower trigger | As strict. It now takes only the statement's own commit, and the test fails if that never comes. It passed 20 times in 20 |
| `CallPlacementTest`'s cases of Z382 | Weaker: any number of runs above one passed. Each has its exact number again. Those that asked for a single run went with [that rule](fixed/Z382-predicate-runs-twice-under-a-subquery.md), and `LostOutcomesTest` checks the rows in their place |
| Z492's `intermittent` | Needless, and it would have hidden a fix: the simulation is seeded, and gave the same share five times. Removed |
| Z406's and Z473's `intermittent` | Kept. The reader may find the other coordinator alive and have it flush, and Z473 depends on the timing of a kill. Z473's test threw its query's result away, and now checks it |
| F14's mark | Back with its fix undone, on the same assertions |
| Z455's test, and Z490's | The same result in 20 and 40 runs. Z490's does not wait for its 20 statements to queue, so it could miss the bug by chance, but that cannot fail it |
| The restored limits of 3 s | Those cases took at most 0.7 s on a busy machine |
| The rest | They only add checks, or follow a signature. None was seen to leave anything on a shared cluster that harms another test |

## Tests of the newest features

Independent testers (models) each had half an hour on a real cluster.

| Tried | Found |
|---|---|
| Estimates, the learned order, `recall`, `EXISTS` and `EXPLAIN`'s prices | Z1440 to Z1451 |
| Writes to catalogs, PostgreSQL, exports and `VARIADIC` | Z1460 to Z1467 |
| The fixes of Z1310, Z1311, Z1290, Z1291, Z1330, Z1430, Z473 and M8, and batches' files | Z1500 to Z1502 |
| The vector index | Z1540 to Z1542 |
| Attachments | Z1560 to Z1568 |
| The fixes of Z1500 to Z1502, Z1292, Z1430, Z1433 and Z1540 | Z1680 to Z1682 |
| Slow workers, rolling restarts and an upgrade | Z1700 to Z1703 |

## What the fixes cost

After the first fixes since b6bea6cd, [the reference job](../earlier-benchmarks.md#the-reference-job) took the same time and calls as at b6bea6cd, and about a quarter more CPU. That rise came with the fixes that include [P4](fixed/P4-two-answers-when-shards-move.md)'s copies, and was not traced further.
Costs that it does not meet are in each entry, and in the [changelog](../../CHANGELOG.md) where users must act.

**Most fixes since 0.4.0 (87087111) have no measured cost.** Where neither an entry nor the design that it links to gives a figure, no measurement was recorded: take its cost in time, memory and calls as not measured.
That does not mean that it is free. A cost without a figure, such as "one more read" or "nothing", is no measurement either. Most [benchmarks](../../docs/internals/benchmarks.md) have no figure from after these fixes. [The reference job and 50 writers](../closing-checks-of-0.5.0.md#cost) do.
What a fix now refuses is among the changelog's steps. Measured costs include those of [full refreshes](fixed/Z3383-full-refresh-is-slow.md), [joins through views](fixed/Z3384-readers-join-holds-the-large-side.md),
[rare matches under a LIMIT](Z3804-rare-matches-one-call-at-a-time.md), [replacements on a lone worker](fixed/Z3140-replacements-lost-with-their-writer.md), [token limits](../token-limits.md#open-requests) and [commits](../earlier-benchmarks.md#a-fed-table).

## Changed tests of 0.5.0

A reviewer (a model) read the changes from 3d342936 to 3125b165. It did not read new files, or the tests that replaced those of Z3044, Z3148 and Z3221.

| Test | Verdict |
|---|---|
| `ApplicantTest` | Two tests had been overwritten by mistake. Restored |
| M13's two tests, and `PlanningEffortTest` | Their limit of 3 s is back, the last after a warm-up |
| K17's test | Looser: 10 s for 3 s, since it takes up to 2 s on a busy machine. The bug took minutes |
| Z2011's test | Its workload was changed after a failure. The old one is back, as [Z3525](fixed/Z3525-statement-ends-before-its-audits.md) |
| `StalledLinkTest` | It no longer requires a reason that lasts 12 s, since the job now goes on |
| K26's seed | It moved from 5804 to 6440. The old seed must pass |
| Z3200's test | Narrower: it undoes only writes that were cut off |

Two new generators were narrowed by their authors. `GeneratedDeadlinesTest` lost a shape whose live calls vary with timing, and `ComposedLoadsTest` the shapes of Z3704.

Another reviewer (a model) read the changes from a733e7a9 to e610078e, and the whole history of four tests.

| Test | Verdict |
|---|---|
| `JobsTest` | Its wait before the fault had 10 s by default, and has 60. It had failed twice at a load over 100. A new cluster needs 3 s at a load of 30, half of it for its first call |
| Z3540's test, and the replacement of `leads/view_answers` | As strict. The latter got the reviewer's three further checks, and passes them |
| `DoubtfulAnswersTest` | It had lost the gateway that is blind from the start. Restored |
| `StalledLinkTest` | Looser on how long the reason lasts, for a reason that holds, and stricter on the rows |
| `RealRepliesTest` | Stricter than at 0.4.0, and looser than at 19e3d6c6: three endings of a thought went to Z3202's expected failure when its fix was undone |
| `SmallHeapTest`, `ApplicantTest` and the rest | As strict, or stricter |
