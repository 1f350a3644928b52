# The finders' scripts on 0.6.0

An independent tester (a model) ran 150 of the 214 scripts at d7de4edc, mostly 11 to 13 at a time on 16 cores. The machine's load average was up to 200, and the result cache stayed on.
In their first runs 922 checks held, and 67 failed. A script that stops early counts as one failure. **Two bugs are new:** [Z5920](bugs/fixed/Z5920-upgrade-replaces-a-stacked-views-answers.md) loses data, and Z5921 is described below.

Every script that is listed for lost data, a wrong answer or a leak ran. So did the four that show the finds on 0.5.0 (Z5000 to Z5002, and Z5100 to Z5111), and all their 62 checks held.

## Bugs

| Checks | Script | Why |
|---|---|---|
| 1 | `restores/restored_state` | **Z5920.** After the upgrade, a view of a view that 0.3.0 created replaced all 200 of its random answers. It does so by way of 0.5.0 too. Views that 0.5.0 created keep theirs |
| 5 | `exchange/answers` | **Z5921.** 508 of 1,000 stored answers differed from those that the query had given |
| 5 | `known/limit_replay`, `planning/cases`, `sql/answers`, `overload/busy_store` | Open bugs: K10, K21 (under the id M6), Q3, and Z2253 with its control |

**Z5921. A query that goes round a late worker gives answers that are not stored.** In a smaller script, a gateway numbered its replies, and one of two workers was stopped for 1.5 s during a query of 1,000 rows.
In four such queries, 111 to 224 rows had another answer in the store than the query gave, and 136 to 280 more had none. A repeated query bought the missing ones again.
No row got another row's answer. Nothing differed without the pause, or in one query under `model_hedging = 'off'`.
This follows from [the design](../docs/internals/requests.md#late-workers), in which a substitute stores nothing. That load made a worker late in `exchange/answers` is inferred, since that script was not run again.

## What this release refuses or adds

A copy of each script made the change that the manual gives, with the same limits. All the copies' checks held, except as noted.

| Checks | Script | Why | The copy |
|---|---|---|---|
| 12 | `connectors/heaps`, `connectors/lake_replaced`, `connectors/small_ones`, `grants/lake_audit`, `grants/views_of_catalogs`, `specs/files_and_tables`, `suspects/raced_refresh` | A lake needs `locations` (42501) | Sets them. Z2608's views of estimates and proxies are refused to their reader, so those three checks see no plan |
| 27 | `answers/lost_batches`, `answers/surveys`, `outside/gateways`, `specs/batches` | They count one or two live calls too many: the probes for a model's name | Declares `served_as` |
| 1 | `answers/changed_model` | Two calls too many under the new name, probably those probes. None went out under the former name, so this is not Z2458 | **Time ran out before this check** |
| 5 | `connectors/attached_constant`, `outside/gateways`, `specs/refusals` | Their mocks cannot read a probe's digits (39000) | Sets `vouch_for`, but not for the blind gateway, which is refused. The first also materializes its reader's view |
| 2 | `answers/replies`, `calls/answers` | Replies with markup fail as `off_schema` | Declares `thought_end = 'none'` |
| 2 | `access/guards`, `known/sql_cases` | A view's calls on hidden rows are refused (42501) | Materializes the view. The second then reaches two open bugs, K17 and K21 |
| 1 | `history/only_new` | A load that can drop rows is refused (0A000) | Gives `may_drop_rows`, and names the columns |

Several copies needed a second or third try. Six gave `locations` as a `file:` URL, two met the refusal of a view with calls, and one checked an erasure while its new materialized view still held answers.

## The scripts' assumptions, and load

| Checks | Script | Why |
|---|---|---|
| 2 | `cluster/batch_mate`, `writes/batch_mate` | They wait for a second coordinator to write a log entry, which the leader now does for it. They stop before their race, so **Y6 and T2 were not tested** |
| 1 | `grants/late_audit_put` | It stops early, as before. The replacement that Z2601's page describes held |
| 2 | `operations/cluster_folder`, `operations/restore_twice` | They ran out of time. Both held in a second run, with priority over the other scripts |
| 1 | `writes/last_report` | No worker was up yet, in a second run too. It held in a third, with that priority |

`cluster/s3_replies` held, but its relay gave no 409, so it shows nothing about S6.

## Not run

Time ran out for these 64. They are about hangs, crashes, memory, load and other promises, erasure among them.

- `admitted/`: `cut_refresh`
- `answers/`: `chaos`, `half_emoji`
- `calls/`: `hangs`, `memory`, `small_disk`, `stuck`
- `clients/`: `returning_limit`
- `cluster/`: `cuts`, `one_model`, `starts`, `temporary`
- `connectors/`: `postgres_reboot`
- `execution/`: `best_matches`, `growing_groups`, `skewed_values`
- `gateways/`: `g1_one_bad_replica`, `g21_budget_met_exactly_hangs`
- `grants/`: `load`
- `jobs/`: `sorted`, `store`
- `known/`: `idle_cursors`, `session_memory`
- `leads/`: `erasure_and_jobs`, `failed_refresh`, `full_store`, `refresh_by_another`, `slow_plan`, `small_errors`, `unjoined_groups`, `unlisted_rerun`, `view_answers`
- `operations/`: `backup_beside_jobs`, `backup_full_disk`, `backup_many_jobs`, `read_only_store`, `reset_as_root`, `secret_change`
- `other/`: `small`
- `overload/`: `indexes`, `lake_reply`, `resident`, `spoiled_worker`
- `planning/`: `growth`
- `promises/`: `bugs_disk`, `bugs_money`, `bugs_waits`
- `queues/`: `queue_holds_memory`, `turns_for_ever`
- `sql/`: `many_scans`, `planning`, `small_recursion`
- `stress/`: `admission`, `files`, `many_jobs`, `planning`, `sessions`, `stalled_readers`
- `suspects/`: `minio_restart`
- `upkeep/`: `load`, `starved_commits`
- `users/`: `erasure`, `large_files`
- `writes/`: `schedule_pin`
