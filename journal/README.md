# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose.
Each [bug](bugs/README.md) has a file too. An entry tells of its own time: [the internals](../docs/README.md) describe today's design.

## Superseded designs

These entries keep their measurements and lessons, but the code no longer works as they say.

| Entry | What is gone | Replaced by |
|---|---|---|
| [Commit primitive](commit-primitive.md) | A log that is never pruned; coordinators that race for each entry | [The store's identity](store-identity.md); [commits through the leader](commits-through-the-leader.md) |
| [The store's identity](store-identity.md) | A single head | [Two heads](two-heads.md) |
| [Answer store](answer-store.md), [reading answers through](answers-read-through.md) | Answers, and then their whole index, in RocksDB | [Compacted answers](compacted-answers.md) |
| [Compacted answers](compacted-answers.md), [their requests](requests-for-answers.md) | Finding files by listings; an upload for each owner | [Answers without listings](answers-without-listings.md) |
| [Call operator](call-operator.md) | A window of open calls | [Idle permits pull rows](idle-permits-pull-rows.md) |
| [Recovery](recovery.md) | Jobs' pieces in the coordinator's memory | [Durable pieces](durable-pieces.md) |
| [Fair shares](fair-shares.md) | Large queries at nice 10 | [Spare cores](spare-cores.md) |
| [The data cache](data-cache.md) | Each worker fetching for itself | [One home for each byte](one-home-for-each-byte.md) |
| [The second night](second-night.md) | Refreshing every view by its pieces | [A refresh by rows](refresh-by-rows.md) |
| [Row identity](row-identity.md) | Its keys for random answers | [One key for random answers](one-key-for-random-answers.md) |
| [Files that count as loaded](files-that-count-as-loaded.md), [later loads](later-loads.md), [loading once](loading-once.md) | Inferring which files wait, and each pattern's columns | [Which files a load takes](which-files-load.md); [columns by name](columns-by-name.md) |
| [Hidden rows](hidden-rows.md), [what users learn of each other](what-users-learn-of-each-other.md) | The analysis of missing answers; sharing answers by default | [Behind a barrier](behind-a-barrier.md); [whose answers](whose-answers.md) |

## Taken before the first line of code

| Decision | What lost | Record |
|---|---|---|
| The store's put-if-absent is the only commit primitive | Embedded Raft; SeaweedFS and Garage as stores | [commit primitive](commit-primitive.md) |
| The quota is permits that cool from delivery | A token bucket on each node; leased, paced shares | [quota scheme](quota-scheme.md) |
| trino-parquet for files, iceberg-core for tables | parquet-hadoop, iceberg-parquet, Hardwood | [file libraries](file-libraries.md) |
| Our own Netty client for gateways | The JDK's client, openai-java | [gateway client](gateway-client.md) |
| Calcite to parse and plan | Reversed on the first day | [parser](sql-parser.md), [binder](sql-binder.md), [planner](planner-without-calcite.md) |

## The baseline

The overnight job first ran from start to finish, with every row checked, at commit **9b2b69e**. `./lanternfish bench job`
exists there. In alternating runs it took 73.9 to 74.1 s and 332 to 358 s of CPU, against 73.7 to 74.0 s and 175 to 187 s at 2ef1a84. Each
version is now [measured against the last release](earlier-benchmarks.md).

## Taken since

| Area | Records |
|---|---|
| The bill | [batches](batches.md), [a second API and a true bill](providers.md) |
| Fewest calls | [preliminary steps](preliminary-steps.md), [collected lists](collected-lists.md), [call lifting](call-lifting.md), [stopping early](stopping-early.md), [held calls](held-calls.md), [the learned proxy](learned-proxy.md), [its everyday cases](everyday-proxy.md), [checked packing](checked-packing.md), [fused questions](fused-questions.md), [confidence](confidence.md), [the whole table](whole-table.md), [large groups](large-groups.md), [what is stored](explain-stored-answers.md), [the second night](second-night.md), [a refresh by rows](refresh-by-rows.md), [estimates](estimates.md), [the learned order](learned-order.md), [joins with recall](recall-joins.md), [prices of sets](explain-sets-and-refreshes.md) |
| Paying once | [one outcome for a statement](one-outcome-for-a-statement.md), [the call path](call-path.md), [an answer's identity](answer-identity.md), [answer store](answer-store.md), [answers without listings](answers-without-listings.md), [what a new owner reads](new-owners.md), [compacted answers](compacted-answers.md), [their requests to the store](requests-for-answers.md), [reading answers through](answers-read-through.md), [blame](blame.md), [what a reply means](what-a-reply-means.md), [providers' rules](providers-rules.md), [daily limits](daily-limits.md) |
| A full quota | [pools](gateway-pools.md), [fair shares](fair-shares.md), [spare cores](spare-cores.md), [call operator](call-operator.md), [idle permits pull rows](idle-permits-pull-rows.md), [token limits](token-limits.md), [hedging](hedging.md), [moving shares](moving-shares.md), [growing and restarting](growing-and-restarting.md), [room and breadth](room-and-breadth.md), [the CPU of a call](cpu-of-a-call.md), [pages of calls](pages-of-calls.md), [rounds of frames](rounds-of-frames.md), [what is left of a call](what-is-left-of-a-call.md), [short queues](short-queues.md), [a coordinator's cost](coordinator-cost.md), [storms](storms.md), [eighty workers](eighty-workers.md) |
| Faults | [slow workers](slow-workers.md), [small queries through faults](small-queries-through-faults.md), [the analysts' waits](analysts-waits.md), [their slowest calls](slowest-calls.md), [planned restarts](planned-restarts.md), [keeper](keeper.md), [a hold by votes](hold-by-votes.md), [recovery](recovery.md), [jobs](jobs-exactly-once.md), [their history](job-history.md), [durable pieces](durable-pieces.md), [a long night](long-night.md), [memory](operator-memory.md), [stopping functions](stopping-functions.md) |
| Outside data | [reading files unchanged](reading-files-unchanged.md), [joined CSV files](joined-csv-files.md), [loading once](loading-once.md), [which files a load takes](which-files-load.md), [Iceberg folders and catalogs](iceberg-folders-and-catalogs.md), [whose files](whose-files.md), [commits outside the store](commits-outside-the-store.md), [PostgreSQL](postgresql-catalogs.md), [attachments](attachments.md) |
| Stored data | [feeding a table](feeding-a-table.md), [row identity](row-identity.md), [one key for random answers](one-key-for-random-answers.md), [automatic merges](automatic-merges.md), [collecting a fed table](collecting-a-fed-table.md), [an idle cluster](an-idle-cluster.md), [commits before reads](commits-before-reads.md), [commits through the leader](commits-through-the-leader.md), [sharing the store](sharing-the-store.md), [commit checks](commit-checks.md), [the store's identity](store-identity.md), [checksums](checksums.md), [garbage collection](garbage-collection.md), [backups](backups.md), [scattered partitions](scattered-partitions.md), [the data cache](data-cache.md), [one home for each byte](one-home-for-each-byte.md), [marked rows](marked-rows.md), [scans and joins](scans-and-joins.md) |
| Access | [what a job sees](what-a-job-sees.md), [the audit trail](audit-trail.md), [what users learn of each other](what-users-learn-of-each-other.md), [the authoriser and the audit](access.md), [view barriers](view-barriers.md), [calls and errors behind a barrier](behind-a-barrier.md), [whose answers](whose-answers.md), [token logins](token-logins.md), [releasing a column](released-columns.md), [row policies and the ways to a table's data](ways-to-a-tables-data.md), [column grants and SET ROLE](column-grants-and-set-role.md) |
| SQL | [cached results](result-cache.md), [where draws belong](where-draws-belong.md), [page indexes](page-indexes.md), [scan kernels](scan-kernels.md), [decoding wanted rows](decoding-wanted-rows.md), [no AOT cache](warming-up.md), [functions and RETURNING](functions-and-returning.md), [computing once](compute-once.md), [evaluator](evaluator.md), [numerics](numeric-layout.md), [join order](join-ordering.md), [spilling](spilling.md), [sessions](sessions-and-transactions.md), [similarity joins](similarity-join.md), [the vector index](vector-index.md), [the text index](text-index.md), [patterns and JSON](patterns-and-json.md), [exact float sums](exact-float-sums.md), [guards and joins with no key](quadratic-shapes.md), [everyday speed](everyday-speed.md) |
| Structure | [layers and names](layers-and-names.md), [the planner's phases](planner-phases.md), [why RocksDB stays](why-rocksdb-stays.md) |
| Operating | [pipelines](pipelines.md), [measuring progress](measuring-progress.md), [changing a secret](rotation.md), [signals](signals.md) |
| Checking | [judging from outside](judging-from-outside.md), [simulation](control-plane-simulation.md), [fault check](fault-check.md), [a working night](working-night.md), [on many machines](night-on-many-machines.md), [where the time goes](where-the-time-goes.md), [a job's end](a-jobs-end.md), [counting the store's requests](counting-requests.md), [planted bugs](planted-bugs.md), [leads on jobs](leads-on-jobs.md), [a CI run that hung](hung-ci.md), [halving CI](ci-time.md), [the closing checks](closing-checks.md), [the finders' scripts](bug-scripts.md), [those scripts on 0.4.0](bug-scripts-on-0.4.0.md), [its promise check](promise-check-on-0.4.0.md), [its upgrade drill](upgrade-drill.md), [the promise check on 0.5.0](promise-check-on-0.5.0.md), [its scripts](bug-scripts-on-0.5.0.md), [earlier benchmarks](earlier-benchmarks.md), [earlier releases](earlier-releases.md) |
| Correctness in 0.5.0 | [two heads](two-heads.md), [candidates first](candidates-first.md), [files that count as loaded](files-that-count-as-loaded.md), [hidden rows](hidden-rows.md), [large steps](large-steps.md), [noise or a limit](noise-or-limit.md), [streamed lists](streamed-lists.md), [backups by proof](backups-by-proof.md), [later loads](later-loads.md), [commit turns](commit-turns.md), [closing a batch](closing-a-batch.md), [answers' expiry](answer-expiry.md), [second opinions](second-opinions.md), [outside tables](outside-identity.md), [kept identities](kept-identities.md), [jobs that stand still](standstills.md), [shapes under a LIMIT](limit-shapes.md), [the closing checks](closing-checks-of-0.5.0.md), and for 0.6.0 [the promises](promise-check-on-0.6.0.md), [the scripts](bug-scripts-on-0.6.0.md) and [the closing checks](closing-checks-of-0.6.0.md) |
| Paying less | [changing a view](changing-a-view.md), [shorter texts](shorter-texts.md) |
| Correctness in 0.6.0 | [columns by name](columns-by-name.md), [declared thoughts](declared-thoughts.md), [a proof of sight](proof-of-sight.md) |
| Correctness in 0.7.0 | [the keys of random answers](keys-of-random-answers.md), [answers from their owner](answers-from-their-owner.md) |
