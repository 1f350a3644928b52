# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose.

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
exists there, and later versions are [measured against it](../docs/benchmarks.md#against-the-first-version).

## Taken since

| Area | Records |
|---|---|
| Fewest calls | [call lifting](call-lifting.md), [stopping early](stopping-early.md), [answer store](answer-store.md), [daily limits](daily-limits.md) |
| A full quota | [call operator](call-operator.md), [hedging](hedging.md), [the CPU of a call](cpu-of-a-call.md), [eighty workers](eighty-workers.md) |
| Faults | [keeper](keeper.md), [recovery](recovery.md), [jobs](jobs-exactly-once.md), [garbage collection](garbage-collection.md), [memory](operator-memory.md) |
| SQL | [evaluator](evaluator.md), [numerics](numeric-layout.md), [join order](join-ordering.md), [spilling](spilling.md), [sessions](sessions-and-transactions.md) |
| Checking | [judging from outside](judging-from-outside.md), [simulation](control-plane-simulation.md), [fault check](fault-check.md) |
