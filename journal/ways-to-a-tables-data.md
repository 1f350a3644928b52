# Row policies, column grants and SET ROLE: the ways to a table's data, and one barrier

This is a design from reading the code at about 345c7f46. **Nothing here has been built or run.** Classes are in
`service/engine` unless a module is named. Z3384, which had to come first, is fixed (`CountedViews`).

## Every way to a table's data

### A. Through the binder's two gates
A statement's text reaches a table's rows only at **`sql.bind.TableBinder.bind`** (a name in FROM) and **`sql.bind.StoredRows`** (the target of a write).
Both ask `StatementCatalog.checkPrivilege`, which calls `StatementScope.require(OnRelation)`.

| way | passes through | under a policy | under column grants |
|---|---|---|---|
| Queries, subqueries, WITH, portals | `TableBinder` | obey | obey |
| Views | `sql.bind.Views`, `StatementCatalog.enter`, `RequiredPrivilege.InView` | the policies of the view's owner, with the reader's `current_user` | the owner's grants |
| SQL functions | `UserCallBinder`, `StatementCatalog.insideFunction` | the caller's | the caller's |
| `TABLESAMPLE` | `TableBinder.sample`. It takes `table.rel()` for a scan, and `drawByIdentity` needs row identities | draw above the barrier, or 0A000 for `REPEATABLE` | obey |
| `FOR SYSTEM_TIME AS OF` | `StatementCatalog.asOf`, `catalog.PastPrivileges` | 0A000. Also if the table had a policy *then* | 0A000 |
| `COPY ... TO` | `copy.Copies`, `Queries.export` | obey | obey; check the column list of `COPY t (a) TO` |
| `UPDATE`, `DELETE`, `MERGE`, `RETURNING` | `UpdateBinder`, `MergeBinder`, `StoredRows.checkReadable`, `checkReturning`, `ChangedRows` | USING on the scan that decides. WITH CHECK on new rows. **The scans that rewrite files must see all rows** (`StoredChanges.contents`), or hidden rows are lost | `checkReadable` already knows the columns that are read. `SET` needs UPDATE on each |
| `INSERT`, `COPY FROM`, held literal rows | `InsertBinder`; `Binder.bindLoad` and `LiteralRows`, which bypass planning | WITH CHECK. `COPY FROM` is 0A000, as in PostgreSQL. `LiteralRows` must decline | INSERT on each column named |
| `only_new` loads that test their target | `WriteLoads`, `planner.load.LoadPlan` | 0A000: a row dropped for a hidden match, or kept for lack of one, is recorded for ever | obey |
| A job that lost a race | `write.Recheck`, which binds again on other snapshots | must use the same policies in all four readings | obey |
| Jobs, schedules, `AFTER` chains | `JobRun`, `JobDefinition`, `JobSnapshots`; they bind as their owner in an old snapshot | the snapshot's policies must equal the newest (see "Revocation") | checked in the newest catalog |
| Materialized views | `Refresh`, `RowRefresh`, `FullRefresh`, `SourceCensus`, `planner.refresh.TracedSource` | the owner's rows, always in full. A change of policy makes it stale | the owner's grants |
| `CREATE TABLE (LIKE t)` | `Authorizer.schemaNeeds` | no rows | needs SELECT on the table |
| Other systems' tables, external Iceberg | `OutsideTables`, `RemoteReads`, `CatalogWrites` | refuse `CREATE POLICY` at first | refuse the grant at first |

### B. Derived from a bound plan. These obey if the plan has a secret `Rel.Barrier`
| way | class | what is left |
|---|---|---|
| Errors | `HiddenRows`, planner `SealViews`, `SafeRows` | needs `tracked.hideRows()` |
| Model calls | `ViewCalls` | a policy has none, so there is nothing to prove |
| EXPLAIN's rows, prices, samples | `PlannedQuery.showsRows`, `SampledStatistics`, `StoredAnswers`, `PlanText` | today all are withheld. The interface wants prices for the visible rows |
| Join order | blind estimates, `CountedViews`, `ViewCounts` | none |
| Progress, time, buffers, job meters | `activity.Progress`, `TrackedStatement`, `PortalRunner`, `JobMeters` | none |
| Estimates, proxies, recall joins | `StatementEstimates`, `StatementProxies`, `ProxyReport`, `RecallJoin` | **check** that a stored proxy is not shared between readers of different rows, and that no sample's design uses the table's size |
| Vector search | `IndexStrategy`, `SecretViews.measureDistances`, `LearnedSearches` | exact, as the interface says |
| Totals from manifests | `KnownTotals`, `TableTotals` | must not fire through the barrier. Under column grants, `min(secret)` reads the column, so it is refused |
| Stored answers | `share_answers`, by the user who logged in | none. Keep it off the role of `SET ROLE` |

### C. Beside the binder. Each builds its own `Rel.Scan` or reads metadata
| way | class | today's guard | needed |
|---|---|---|---|
| The REST catalog | `Coordinator.icebergCatalog` | `Principal.mayRead` | false under a policy or column grants |
| Sizes in `system.relations`, `pg_class`, `pg_stat_user_tables`, `pg_relation_size` | `system.RelationInfo` (line 177) | `may(SELECT)` on its own | call `mayRead` |
| `system.indexes` | `IndexTable` | `mayRead` | follows |
| Whether a view hides rows; what an error may show | `StatementCatalog.isOpenToUser`, `StatementScope.mayRead` | `mayRead` | follows |
| `users_may_share = off` | `RequiredPrivilege.Copy` | compares SELECT | each reader must see all that the writer saw: refuse under a policy. Column grantees of the target count as readers |
| `SET NOT NULL`, retyping, `OPTIMIZE`, `VACUUM`, index builds | `TableRewrites`, `Compaction`, `IndexCommands`, `IndexUpkeep` | owner | must ignore policies, `FORCE` too, or rows are lost |
| `TRUNCATE` | `RelationCommands` | its own privilege | ignores policies, as in PostgreSQL |
| Prompts in provenance | `Provenances` | read its rule first | may name hidden columns, and count hidden rows |
| Conflicts | `ConcurrentChanges`, `BindingEffects.noteReads` | none | 40001 shows that a hidden row changed. State it |
| The table's files by `read_parquet`, `read_iceberg`; backups; `verify` | `FileSources`, `cli` | administrator, or access to the store | none |
| Privilege tests and listings | `CatalogMacros` (`has_column_privilege` is now the table's), `InformationSchema`, `PgRelations` (`relrowsecurity` is constant), `TestedPrivileges` | | tell the truth |

## One barrier

1. **Make `Principal.mayRead` mean "all rows and all columns".** It is false once a policy applies to the user. Column grants are no SELECT on the table, so it is false for them already. That closes most of C at a stroke.
2. **Fail closed by making `OnRelation(table, SELECT)` need the same.** Add a weaker need, `ReadsThrough(table, columns, policies)`, which only the two gates may ask for. A way that is added later asks for `OnRelation`, and is refused.
   An ArchUnit test lists who may call `SqlTransaction.table`, `tableAsOf` and `new Rel.Scan` outside the planner.
3. **A policy is a view that has no name.** `BinderCatalog.visibleRows(table, command)` gives the condition's stored text with its dependencies, as `RelationEntry.View` keeps them. The gate binds `Filter(Scan, permissive OR ... AND restrictive)`,
   and hands it to the code in `Views` that makes `Barrier(rel, secret = true)` and calls `checkHidingView`. All of B then holds with no new planner code. Move that code to a class of its own first, so that views and policies share it.
   For a write, the barrier must pass the row's file and position through. WITH CHECK is a `Terms.failure` in the new row.
4. **Column grants need no barrier.** At the end of binding, require each column in `Findings.columnsRead` for each relation, and all for a whole row. `columnsUsed` has most of it, but skips stored texts, and a view's columns need their own check.
   Keep grants under `ColumnRule.firstId`, so that they follow renames and retyping. An error or a plan can quote only columns that are read, except for a failing row's detail and the order of files, which need a test.
5. **Revocation.** `ReadsThrough` holds the policies that were bound, and is met only while the newest catalog gives that user the same. It then stops statements, fetches, jobs and commits with no new code. `pg_has_role` in a policy needs `TestedPrivileges`, as in a view.

**The risk is speed.** The target is 1.2 times the same `WHERE`. `SealViews` keeps the reader's comparisons out unless `SafeRows` proves that the condition cannot fail, and `pg_has_role(region, 'member')` can. So the interface's own example would skip no files.
Rewrite it to `region = ANY (the user's roles)` when binding, which differs only in the error for an unknown role. Measure that first. `CountedViews` adds a scan to joins of two large sides.

## SET ROLE
`Caller.user()` has three meanings, at about 70 places: whose privileges, who pays, and who owns. Split it into `login()` and `role()` and delete `user()`, so that the compiler lists them.

| follows the role | follows the login |
|---|---|
| `principal()`, `Viewer`, `current_user`, `$user` in the search path, the owner of new objects, default privileges | `StatementContext` (budgets, daily limits, resource group, the scope of answers), audit, `session_user`, `checkSession`, the sessions and jobs that one may see and cancel, one's own password |

`SqlTransaction.need(user, need)` and `TrackedStatement.watch` must keep the role that each need was checked for, since the role can change within a transaction. Add `Membership(role)` for the login to every statement.
`SET LOCAL ROLE`, rollback and `DISCARD ALL` come free if the role is a `Setting`, but then it must stay out of `ALTER USER ... SET` and jobs' stored settings. `SUBMIT JOB` and schedules give 0A000.

## Order of work
Steps 1 and 2 with the ArchUnit test; column grants; `SET ROLE`; policies for SELECT, with every write under a policy refused; writes. Each can land alone. Extend `HiddenRowsTest` and use PostgreSQL as the oracle at each step.
