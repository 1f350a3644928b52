# The promise check on 0.6.0

An independent tester (a model) ran 19 of the 23 profiles that [0.5.0 had](promise-check-on-0.5.0.md), `bench faults`, and a new workload for this release's features.
Each run was made once, at fab95a64, with new seeds (59000 to 59020 and 59100 to 59103) and unchanged rules. No statement needed a rewrite.
Four or five runs at a time shared 16 cores, and other work shared the machine, whose load average was 43 to 192 on 32 cores.

No run lost a row, gave a wrong answer or showed a hidden row. One profile failed, by a mistake in its own client.

| Run | Size | Result |
|---|---|---|
| 18 profiles with faults | 243 faults, 51,267 statements, 1,815,177 requests | No breach |
| `calm`, of the check of tables' histories | 10,246 statements, 61,526 requests | **One breach reported,** of the rule against needless conflicts. See [below](#the-one-report) |
| `bench faults --network --minio` | 29 faults, 548,012 requests, at most 1,992 of 2,000 in a second | No violation |
| The new workload, on a local store, two seeds | 24 faults, 22,515 statements, 15,164 requests | No breach |
| the same, on MinIO | 14 faults, 5,880 statements, 6,316 requests | No breach |

The 18 were `mixed`, `writes`, `calls`, `jobs`, `workers`, `s3`, `disk`, `quota`, `long`, `clock`, `shapes-s3`, `fallback` and `rest`, and the histories' `tables`, `tables-s3`, `calls`, `calls-s3` and `restarts`.
Between them they judge parts of [promises](../docs/reference/promises.md) 1 to 11, and the audit. All have three coordinators or two, so their commits go through the leader.

## The new workload

Three coordinators and three workers ran with the result cache on. Nodes were killed, stopped, paused, slowed and cut off, also inside commits. The gateway failed, and on MinIO so did the store.
A first run of 20 s without faults had no breach. Ten breaches were then planted in its record, and the rules caught each.

| What the manual promises | How it was judged | Judged in the three runs |
|---|---|---|
| A cached result is never stale. A revoked grant or a narrower policy binds the next statement, also under `SET ROLE` and in an open transaction | Fixed queries ran on every coordinator, beside changes of rows, tables, views, policies and their functions, memberships, and grants on tables and columns. Each had to show the last acknowledged change, or one in progress. Two users and a role sent one text under different policies | 21,488 reads beside 758 acknowledged changes. At least 10,372 results in the runs came from the cache |
| `search` gives the same rows with an index | Six forms of query against `LIKE` in the same snapshot, also under a policy, beside writes, merges and `VACUUM` | 305 searches, all planned `by index`. At times no row was indexed |
| A pipeline's step runs once, after those above it | Two pipelines of four steps in a diamond, one by `RUN JOB` and one by the clock. Each step stored how many runs it saw above it | 120 runs of steps |
| A notice is sent at least once, with one id | A failing job, and a webhook that was down a fifth of the time | 66 failed runs |
| A fused answer belongs to its row and its question | Four questions about each text. One reply in 50 lacked a part | 12,075 rows, 12,896 fused requests |
| `KEEP ANSWERS` renews only the rows that it picks | A view of 700 rows against a model of it, after each change of a label | 47 reads |
| Only a valid token logs in, and a login without a group revokes its role | Good tokens, expired ones, and those of another audience, user or key | 260 logins and reads |

The rules let a 42501 pass if a change of that access overlapped the read, or if the read was in an open transaction. There they also let an empty result pass.

## The one report

A `REPEATABLE READ` transaction updated a row and then refreshed a view, which a job was refreshing too. It got 40001, as [the manual](../docs/guide/materialized-views.md#what-a-refresh-reads-and-writes) says, and none of it was visible.
The rule is meant to skip transactions that hold a refresh, but the client marks them only once the refresh has succeeded. The rule was not changed, and the run was not repeated.

## Also seen

- In `bench faults`, faults that restart a node took 29 to 153 s to undo. One coordinator logged nothing for 53 s between its stop and its next start, and needed 38 s more to serve. The crowded cores are the likely cause, which was not traced.
- Suppose a policy uses `pg_has_role`, and a reader loses a role during a transaction. The next read rightly fails with 42501, but its message is hard to follow: `only an administrator may read rows as role r11 without belonging to it`.

## Not checked

- For lack of time: `calm`, `shapes`, `rest-calm` and the histories' `receipts`. No run judged flat threads and memory (promise 6), idle sessions that starve others, rotation of keys, or old jobs' history.
- Power loss, upgrades, Amazon S3, HTTP/2 and real models.
- Promise 12: estimates, `recall` and `vector_recall`.
- Of the new features: `search_score`, English stems, policies and column grants on writes, a narrower policy under a running job, `ALTER JOB`, quarantine, `released_by`, `ai_confidence`, tokens in the console and the REST catalog, and cached results with parameters.
- `bench faults` starts its nodes without the result cache.
