# Row policies: the ways to a table's data, and one barrier

A company wants each analyst to see only some rows. A view could do that, but its readers lost their prices in `EXPLAIN`, and could not write.
Policies are PostgreSQL's. The work was to find every way to a table's data, and to make each obey or refuse.
[Column grants and `SET ROLE`](column-grants-and-set-role.md) have their own page. Classes are in `service/engine` unless a module is named.

## One barrier

1. **`Principal.mayRead` means all rows and all columns.** It is false once a policy applies to the user. That closes the REST catalog, tables' sizes, `system.indexes` and `search_score` at once.
2. **A need is for all rows unless it says otherwise.** `OnRelation(table, SELECT)` fails under a policy. Only the binder's gates pass `AllowedRows`, the policies that they apply. `WaysToTablesTest` lists who may ask for less,
   build a scan or take a table from a transaction. On its first day it named two new classes, `SearchScores` and `ColumnPrivileges`, and both were then read and found to obey.
3. **A policy is a view that has no name.** Its condition is stored as text with its dependencies, so it follows renames. The gate binds `Barrier(secret, Filter(Scan))`, and all that [hides a view's rows](behind-a-barrier.md) holds for it.
4. **Revocation needs no code of its own.** A need is checked on each newer catalog. It is met while the user still has each permissive policy that was bound, and no other restrictive one. So a wider policy stops nothing.
   Policies live in `Access`, so a dropped table's last policies bind as its last grants do.

## Every way

| way | under a policy | by |
|---|---|---|
| Queries, samples, `COPY TO`, functions, cached results | obey | `TableBinder`, `Policies` |
| Views | the owner's policies, with the reader's `current_user`. A view hides nothing more if its reader could read the same rows | `StatementCatalog.allowedRows` |
| `UPDATE`, `DELETE`, `MERGE` | `USING` limits the scan that decides. The scans that rewrite files see all rows | `StoredRows.allowed` |
| New rows, held literal rows too | `WITH CHECK` is part of a stored value, as `NOT NULL` is | `PolicyChecks` |
| The plans that rewrite files | left out of `EXPLAIN ANALYZE` and `system.queries`. The design had missed that they count hidden rows | `TrackedStatement.analyzedPlan` |
| Jobs and schedules | bind in their snapshot, which keeps the tables that policies read | `JobBookmark`, `JobSnapshots` |
| Materialized views | the owner's rows, always in full | `Refresh` |
| A view's last rows, for its random and kept answers | only its owner refreshes it, and only the view's own table is taken | `RandomAnswers`, `MaterializedViews` |
| Whether a table has changed since a snapshot that is older than its grant | always 40001, so the comparison tells nothing of hidden rows | `StaleViews` |
| Errors, progress, row counts, join order | as behind a view | `HiddenRows`, `SealViews`, `CountedViews` |
| Prices | from the visible rows alone | `VisibleRows` |
| Estimates and proxies | run above the barrier. A stored proxy belongs to one user, and its thresholds to one filter | `ProxyStore` |
| Vector searches | exact | `IndexStrategy` |
| `users_may_share = off` | another reader of the target must be free of policies, since one policy shows two users different rows. Widening a policy counts as a grant | `RequiredPrivilege.Copy`, `Authorizer` |
| `AS OF` (also of a time when a policy applied), `REPEATABLE`, `COPY FROM`, `only_new`, `search_score` | 0A000 | |
| `OPTIMIZE`, retyping, `SET NOT NULL`, index builds, `TRUNCATE` | ignore policies, `FORCE` too, or rows would be lost | |
| Provenance | only the owner's and one's own commits are shown | `DefinitionTables` |
| The table's files, backups | need an administrator, or the store | |
| Conflicts | 40001 shows that a hidden row changed. This is a stated limit | |

## Choices

| question | option | verdict |
|---|---|---|
| `pg_has_role(region, 'member')` can fail, so it would seal the barrier and skip no files | Keep its error for an unknown role | The most natural policy would be the slowest |
| | **Bind it as `region IN (the user's roles)`** | Chosen. A value that names no role gives false, where PostgreSQL gives 42704. A constant that names none still fails |
| Where `WITH CHECK` goes | A filter that raises an error | The planner may move a filter to rows that are never written. Not built |
| | **A `CASE` around a stored value** | Chosen. The row is computed once before it, so a random value or an answer is checked as it is stored |
| A `MERGE` that reads no column of its target | No policies for `SELECT`, as in PostgreSQL | Its error would tell of a hidden row |
| | **Require `SELECT`** | Chosen |
| Prices | Sample the table, and filter the sample | Which rows are drawn depends on the hidden ones, and so would the price. Not built |
| | **Run each barrier, and plan again over stand-ins for its rows** | Chosen. It counts them, and draws about 10,000 by a digest of their values. That scans the used columns of all visible rows twice, where other users' `EXPLAIN` reads a sample |
| The same for views | | No: a view's hidden columns pass its barrier, for its select list |

## How it was checked

- `PolicyOracleTest` gave the same rows, counts and errors as PostgreSQL for 200 seeds, each of six random policies and eight statements. CI runs 40. The tests' PostgreSQL lacks `MERGE ... RETURNING` and `BY SOURCE`, so those have no oracle.
- `HiddenRowsTest` compares rows, errors, notices, figures and plans over tables that differ only in hidden rows, for queries and writes. Two joins also compare the gateway's requests, with 130,000 hidden rows.
- `RowPoliciesTest` tries each way, and `policies.sql` compares psql's output for the definitions.

## Speed

The target is 1.2 times the same condition in `WHERE`. `lanternfish bench policies` lets the two take turns, for six queries and three policies.
These are ratios of medians, for one worker on 8 cores of a 32-core machine whose load was 30 to 77. So differences of a tenth mean little.

| policy | 1,000 rows | again, with the change below | 10 million rows, but for the self-join | its self-join |
|---|---|---|---|---|
| `region = 'eu'` | 1.08 to 1.18 | 1.12 to 1.27 | 0.94 to 1.13 | 1.55 |
| `pg_has_role(region, 'member')` | 1.09 to 1.23 | 1.02 to 1.48 | 1.02 to 1.14 | 1.58 |
| `region IN (SELECT ...)` | 1.13 to 1.38 | 1.02 to 1.38 | 1.01 to 1.21 | 1.54 |

Large scans meet the target. Small queries are near it, and miss it under a policy with a subquery. A barrier is planned twice, once to run and once to be shown.
The second plan is now made while the first runs. The run after that change was twice as loaded, and shows no gain.

A join of two large sides misses the target by 16 to 21 ms, since `CountedViews` first counts one side. Real statistics would spare that, but the plan would then depend on hidden values.

## Found afterwards

An independent tester (a model) found these before the release:

- Replacing a function or view that a policy uses did not stop open cursors (Z5860), nor did dropping it and creating it again (Z5867). `SameDefinition` is now a need.
- A job that was handed on gave its heir the submitter's rows (Z5861), also through their view (Z5868). It now fails with 42501.
- Gaining a group can narrow a policy, as with `NOT pg_has_role`, and stops nothing that runs (Z5866). It is stated as a limit, like a change to a table that a policy reads.
