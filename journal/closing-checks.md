# The closing checks

They followed the last [bug fixes](bugs/README.md), side by side on one 32-core machine, mostly at a load of 50 to 130. Two small fixes came while they ran:
[Z547](bugs/fixed/Z547-heir-becomes-current-user.md), which the scripts lacked, and [Z523](bugs/fixed/Z523-templated-texts-miss-their-agreement.md), which only the benchmark and the test suite had.

## A record against every promise

The checker was written by an independent tester (a model), and is not in this repository. It ran at 9bba112c on each of its 16 profiles, with the new seeds 41001 to 41016 and nothing waived:
238 faults, 3,034,850 requests, 45,181 statements and 976 jobs. Fifteen profiles passed.

The profile for S3 had one breach. A paid query had no audit record, since its coordinator was cut off from the store and then killed. That is [Z406](bugs/fixed/Z406-last-audit-records-are-lost.md).

Another independent tester made 14 runs at 7ad0fcc5, six of them with its own clients for the extended protocol, cursors, embeddings, `ai_agg`, packing and refreshes. None showed lost or torn data, a passed quota, a hang or a crash.
They showed [K10](bugs/K10-replay-spends-limit-again.md) and [Z520](bugs/fixed/Z520-window-does-not-sort-its-texts.md), and two breaches that were the checkers' own mistakes. No run cut the power.

## The finders' scripts

All 124 ran at 4a224076. At first 609 checks held and 14 failed. Six scripts were run again on a quiet machine: three had found a port taken, and three had run out of time (X3, K3 and G10).
With those, 620 hold and 10 fail.

| Failed checks | Verdict |
|---|---|
| K6, K10 (three), K17, K21 (two), M8, Q3 | Open bugs |
| C17's last digit | The check is wrong, as [an earlier run](bug-scripts.md) found |

The checks of K9 and S12 held this time. Both bugs are open all the same.

## Upgrades and restores

An independent tester's script has a released commit write tables, grants, views, paid answers and unfinished jobs, and with b6bea6cd also schedules, materialized views and a backup. It compares the new release with the old one going on from the same copy.
At 9bba112c, on a folder, it passed for an upgrade from 26a98fa (150 comparisons, 21 jobs), and for an upgrade from b6bea6cd, a restore of its backup and three other ways to move its store (170 comparisons, 25 jobs).

It passes over the differences that its author had found in 18 earlier runs, also on MinIO. `ai_agg`'s answers from format 1 are bought again, and an old backup's job that reads `AS OF` cannot resume, as the [changelog](../CHANGELOG.md) says. `ai_similarity` differs from 26a98fa's in its last digits.
A store that was restored at another path cannot back up to the old place. The last is [Z550](bugs/fixed/Z550-repeated-submit-after-an-upgrade.md).

## Cost

[The benchmarks](earlier-benchmarks.md#the-reference-job) have the reference job against b6bea6cd. No other workload was timed again.
