# The closing checks of 0.5.0

They ran at ce6ffacb, unless another commit is named. One change of behaviour came later: 25310563 undid a mend for [Z4520](bugs/fixed/Z4520-views-of-one-name-share-their-record.md).
The promise check and the finders' scripts shared 32 cores, with each other and at first with a run of the acceptance tests. The load average was 68 to 250. Rehearsals of [the first](promise-check-on-0.5.0.md) and [the second](bug-scripts-on-0.5.0.md) have their own pages.

## The promises

An independent tester (a model) made each run once, with new seeds (45000 to 45033) and unchanged rules.

| Run | Size | Result |
|---|---|---|
| 23 profiles | 298 faults, 90,122 statements, 2,867,412 requests | No breach. They do not check power loss |
| The working night on a distributed MinIO | A worker, the leader and a gateway died | All 230,000 rows were right, and `verify` found nothing |
| `bench faults` | 19 faults, 357,342 requests | No violation |
| with `--network --minio --quota 600` | 29 faults, 215,964 requests | No violation |
| with `--http 2`, a silent gateway and two kills | 118,843 requests | **One violation:** a job gave no reason for 33 s. That is [Z4500](bugs/Z4500-stalled-gateway-that-refuses-is-not-named.md), which is open |

## The finders' scripts

All 210 ran, 8 to 15 at a time. 1,207 checks held, and 24 failed.

| Checks | Script | Why |
|---|---|---|
| 6 | `known/limit_replay`, `known/sql_cases`, `planning/cases`, `sql/answers`, `suspects/minio_restart` | Open bugs: K10, K17, K21 twice (once under the id M6), Q3 and Z2028 |
| 2 | `overload/busy_store` | Z2253, which is open. Its control with a prompt store fails too, with as many threads, as it does at f607b5d2. In one of three runs so did the control with four scans |
| 1 | `answers/lost_batches` | **A new bug,** [Z4540](bugs/fixed/Z4540-live-answer-replaces-a-batchs.md). It held in a second run |
| 4 | `leads/view_answers` | Its clocks run ahead of the store's, so nothing expires. The replacement, whose clocks start behind, held at 569262a8 |
| 1 | `grants/late_audit_put` | It stops early. Z2601's page has the replacement |
| 1 | `operations/restore_twice` | A port was taken. It held in a second run |
| 6 | `answers/half_emoji`, `exchange/dropped`, `jobs/rows`, `operations/backup_beside_jobs`, `suspects/late_snapshot`, `writes/last_report` | A control or the script ran out of time, a race was not set up in time, or no worker was up yet. Each held in a second run |
| 3 | `clients/autosave`, `execution/growing_groups` | Statements timed out, in a second run at a load over 100 too. Both held once the load had fallen |

That the load caused the last nine is inferred from their errors and those further runs. None showed a wrong row.

## Upgrades

An independent tester (a model) wrote a script that makes a store and a backup with each of 26a98fa, b6bea6cd, ab2ea7d3 and 87087111, the last on MinIO too. It upgrades and restores them, and goes back. At 25310563 all its 690 checks held.
It allows three outcomes of a restore that the manual gives: an export fails with 08007, the copy sends its own batches, and a view of 0.3.0 buys its random answers again.

## Cost

87087111 and 5350c278 ran in turn, three times each, on 32 idle cores of an AMD EPYC.

| | 87087111 | 5350c278 |
|---|---|---|
| `bench job`, in seconds | 74.35, 74.33, 74.09 | 74.40, 74.50, 74.16 |
| Its cluster's CPU, in seconds | 221, 228, 211 | 251, 225, 219 |
| `bench feed --minio PROGRAM --parts COMMITS --commits 2000`: commits a second | 55.1, 51.8, 55.8 | 45.3, 44.7, 46.3 |
| Its p99, in seconds | 1.47, 1.50, 1.36 | 1.58, 1.83, 1.63 |
| The slowest insert into another table, in seconds | 1.16, 1.17, 1.02 | 1.23, 1.29, 1.23 |

The reference job is unchanged, and no second was over its quota. Fifty writers commit 18% less, and miss their target of 50 a second. [Two heads](two-heads.md#cost) has the likely cause, and [token limits](token-limits.md#open-requests) what a job that is bound by tokens loses.

## Tests that could fail by chance

- `AdmissionTest.aLargeQueryRunsBesideTwoUsersCursorsThatFillThePool` failed once, at a load of about 200. Its set-up waits 90 s for the queue to stand still. That was not traced further.
- By reading, Z4540 fails `DeadlinesTest.withTheCacheOffAJobUsesItsBatchesThoughOthersAskMeanwhile` if its query has not sent all its calls within 3 s. That was not seen.
