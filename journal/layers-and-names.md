# One direction, and the usual names

**Problem.** At ab2ea7d3, 47 of 117 packages were in an import cycle, ten of them in `service/engine`. Private words stood for common things,
54 class names were used twice, and "batch" and "sample" were needed for batch APIs and statistical samples.

**Cycles.** Most had one cause: a module's root package held both the types that its subpackages share and the facade that assembles them.
Moving one or the other removed the cycle with no change of logic. The engine needed three real changes:

- `query` owns the interface `SystemCatalog`, which `system` implements.
- `Services` no longer holds `JobReports`, which only two system tables use.
- Writes and the administrator's statements have their own packages. A first try left them in `ddl` and `query`, which kept the cycle `ddl > job > write > ddl`.

ArchUnit replaced the parsing of `jdeps` output. It now checks every package, and not only the call path's.

**Names.** Stored names, SQL names and metrics stay: the folder `keeper/`, the column `system.nodes.keeper`, and the stored fields `keeper`, `shelf` and `meanings`.
"Piece" stays, since users meet it and "fault-tolerant task" would collide with the tasks that run a piece. Names that are used twice in unrelated modules, and mean what they say in each
(`Inbox`, `Message`, `Connection`), stay too. Earlier pages of this journal use the old names:

| was | is |
|---|---|
| keeper; shelf; deal | leader; namespace; shard assignment |
| package `calls.batch` | `calls.request` |
| a sample (an answer above temperature 0) | a random answer |
| `engine.query.Overtaking` | `ConcurrentChanges` |
| `sql.CatalogView` | `BinderCatalog` |
| `engine.catalog.Draft` | `CatalogView` |
| `engine.catalog.Work` | `SqlTransaction` |
| `engine.catalog.Need` | `RequiredPrivilege` |
| `engine.query.Meanings` | `ResolvedNames` |
| `engine.query.MeaningLog` | `ResolvedNameLog` |
| `engine.activity.Activity` | `TrackedStatement` |
| `engine.activity.Activities` | `StatementTracker` |
| `core.Effort` | `CancellationCheck` |
| `engine.query.Scope` | `StatementScope` |
| `cluster.Deal` | `ShardAssignment` |
| `cluster.keeper.Dealer` | `OwnerCount` |
| `calls.answers.Shelf` | `CacheNamespace` |
| `calls.answers.Rivals` | `PeerWriters` |
| `planner.RivalSites` | `OverlappingSites` |
| `calls.batch.Blame` | `FailureAttribution` |
| `calls.batch.Charge` | `FailureCause` |
| `calls.batch.Verdicts` | `FailedRows` |
| `calls.batch.Batch` | `CallGroup` |
| `calls.batch.Audit` | `SpotCheck` |
| `planner.calls.NameTestedSamples` | `NameTestedRandomAnswers` |
| `planner.calls.MatchTestedSamples` | `MatchTestedRandomAnswers` |
| `planner.cost.Sampler` | `SampledStatistics` |
| `cluster.keeper.Ledger` | `ControlLedger` |
| `calls.spending.Ledger` | `StatementLedger` |
| `fakemodel.Ledger` | `ArrivalLedger` |
| `scheduler.statement.Attempt` | `PlanAttempt` |
| `calls.send.Attempt` | `HttpAttempt` |
| `scheduler.statement.Tally` | `TaskTally` |
| `calls.spending.Tally` | `SiteTally` |
| `exec.call.Demand` | `ClientDemand` |
| `scheduler.piece.Lineage` | `PieceLineage` |
| `planner.algebra.Lineage` | `ColumnLineage` |
| `calls.flight.Storage` | `AnswerStorage` |
| `tables.Claim` | `WriteClaim` |
| `tables.backup.Claim` | `TargetClaim` |
| `scheduler.statement.Layout` | `TaskLayout` |
| `tables.backup.Layout` | `BackupLayout` |
| `scheduler.statement.Statement` | `ScheduledStatement` |
| `cluster.keeper.Term` | `LeaderTerm` |
| `scheduler.task.Site` | `TaskSite` |
| `calls.flight.Site` | `OwnedSite` |
| `cluster.keeper.Owners` | `OwnerChoice` |
| `calls.route.Owners` | `OwnerLinks` |
| `cluster.Load` | `NodeLoad` |
| `calls.send.Load` | `TokenLoad` |
| `cluster.protocol.Usage` | `PermitUsage` |
| `gateway.provider.Usage` | `TokenUsage` |
| `scheduler.protocol.Failure` | `AssignmentFailure` |
| `cluster.protocol.Limit` | `QuotaLimit` |
| `calls.spending.Pace` | `Bottleneck` |
| `exec.call.Question` | `CompiledQuestion` |
| `tables.parquet.Estimator` | `FileEstimator` |
| `tables.RestCatalog` | `RestCatalogServer` |
| `expr.regex.Piece` | `PatternPiece` |
| `tables.iceberg.Partitioning` | `PartitioningOption` |

These followed in 0.6.0, after a review (by a model) found that they were private words for things that have usual names. Older pages here keep the old ones.

| Was | Is |
|---|---|
| `calls.flight.Room` | `CallBudget` |
| `calls.input.ReadRoom` | `ReadBudget` |
| `gateway.http.ReplyRoom` | `ReplyBudget` |
| `exec.call.AnswerRoom` | `AnswerReservation` |
| `store.Patience` | `RetryDeadline` |
| `store.Impatience` | `CancellableRequest` |
| `store.catalog.Bookmark` | `PinnedSnapshot` |
| `store.catalog.SpareEntries` | `EntryCopies` |
| `calls.outcomes.Home` | `OutcomeShardHost` |
| `calls.route.Lane` | `CallStream` |
| `calls.flight.Flight` | `InFlightCall` |
| `exec.call.Guesser` | `ProxyClassifier` |
| `scheduler.Demand` | `ResourceUsage` |
| `exec.call.Route` | `CompiledSteps` |
| `exec.call.Barrier` | `LimitBuffer` |
| `scheduler.statement.Breadth` | `WorkerCount` |
| `scheduler.statement.Setbacks` | `ExcludedWorkers` |
| `scheduler.task.Rehearsal` | `TaskWarmUp` |
| `engine.job.JobTrial` | `JobDryRun` |
