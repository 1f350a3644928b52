# Rows that a refresh computes again keep their identity

## The problem
Random answers and repeatable samples are keyed by a row's identity: the file and position to which it was first written.
A refresh gave a new identity to every row that it computed, changed or not. So a view of that view bought all its random answers again
after a full refresh, a restore or an upgrade ([Z2205](bugs/fixed/Z2205-stacked-views-pay-again.md)).

## Options
None but the last was built.

| option | verdict |
|---|---|
| Key the upper view's answers by the origins of the lower view's rows | Changes every stored key, so it buys and replaces all answers once |
| Copy `views/pieces-*` in backups | Mends only the restore |
| Commit only the difference: keep equal old rows, and drop their new copies | A kept row keeps its old trace. That is wrong once its source row was updated, and absent after the upgrade, so the next refresh by rows would miss it. It also trims files that pieces own |
| **Write the new rows again, with the identities of equal old ones** | Chosen. Traces are new, each piece still owns whole files, and the same step serves all kinds of refresh |

## How it works
`KeptIdentities` reads back the files that a refresh has written and the rows that it removes. `UnchangedRows` pairs them by a SHA-256 of their
values as text, which tells 1.0 from 1.00, and by their number among equal rows. If there is a pair, the new files are written again in their order.
An identity passes only from a row that is removed to one that is added in the same commit. So it never goes to a changed or a returning row,
and `SourceCensus` can still take equal counts for equal rows.

## A wrong guess
The first design missed that a row can now be marked as deleted in one file and live on in another. An upper view takes all marked rows of a file
for deleted, so the next mark in that file would have removed a living row's result. Rewriting such files instead of marking them would rewrite a
whole view each night for a few rows that always fail. So a view of a materialized view now ignores marks, and compares its traces with the rows that are left.
`StackedViewsTest.aRowThatWasMarkedAndLivesOnStaysInTheUpperView` has the case.

Doing all this only when another view reads this one was rejected: a job may be creating that view, and plain queries draw samples by identity too.

## The cost
A full refresh of a million unchanged rows of about 200 bytes, with no call, took 5.2 to 5.7 s where 0.4.0 took 0.5 to 0.6 s. Those are three warm runs each, on two workers
of a busy shared machine. It reads both versions, numbers and joins them, and sorts and writes the new rows again. Which step costs most was not measured.

An independent tester (a model) measured more for 30,000 embeddings of 1,536 numbers (Z3383): 16.5 and 19.9 s, where 0.4.0 took 0.7 and 0.8 s.
A row's digest formatted each float as text. Taking their bits made that [five times as fast](bugs/fixed/Z3383-full-refresh-is-slow.md).

## Storing only the difference

The third option above failed on traces. It works once a row counts as equal only with the same trace, so a full refresh now tries that first (`FullRefresh`).
One aggregate over both versions groups the rows by a digest of their values. A group stays in the old files if both versions have as many rows in it, with the same hidden columns. Only the other groups' rows are removed and added, and only those are paired.

CPU seconds of all nodes, for a million joined rows of 200 bytes on two workers, in the last of three rounds on a busy machine. The first refresh took 1.8 to 2.2.

| rows that changed | pairing all rows | the difference, by printed values | the same, by stored bytes |
|---|---|---|---|
| none | 16.0 | 8.0 | 5.2 |
| 1% | 15.7 | 11.2 | 9.4 |
| half | 15.2 | 26.2, falling back on pairing | 16.3 |
| all | 8.9 | 10.3 | 6.0 |

We guessed that the aggregate would cost most. A profile gave it 9%, and the digest 45%, since that printed each number and copied a hasher for each row.

**What stands in the way.** Where some rows differ, each version is read and hashed again to find them, and the old files are written again unless they are large and lose few rows. Carrying each row's place through the aggregate would spare that second pass.
A view that is refreshed by files, one whose query was just replaced, and an ordered one with any changed row still pair all their rows.
