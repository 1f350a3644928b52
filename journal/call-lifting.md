# Calls are deferred as terms and lifted last

## The problem
A call may stand anywhere, and a row must pay only for the calls that its result needs. The starting design
lifted calls into their own node first, before any rule could copy them, and then moved that node up.

## Why the order was turned round
Lifting first fixes a call's guard at the place where it is written. But the guard is often somewhere else:
in `SELECT CASE WHEN open THEN s END FROM (SELECT ai_summarize(body) AS s ...)` the inner query knows nothing
of the CASE. A lifted node would have to collect guards from everything it passed on the way up.

The reason for lifting first was that Calcite's rules copy calls. With rules of our own, and equal calls
merged at the end, a copy does no harm. So `DeferCalls` inlines each call into the terms that use it, which
carries it above filters, joins, unions, sorts and limits, and `LiftCalls` runs last and reads each guard off
the term that the call ended up in. Only this way was built. The choice was made by reasoning, not by
measurement.

What must not be copied is computed where it is first used: a sample above temperature 0, anything with
`random()`, and a term of over 200 parts, since nested subqueries could otherwise double it at each level.

## Smaller choices
- **A call needed under two guards** is asked a second time where its answer and its error are both still
  NULL, and the two results are coalesced. OR-ing the guards would give one ask, but a guard can depend on
  the other call's answer, which makes cycles.
- **Guards know what is wanted.** In a WHERE clause, `NULL AND ai_filter(...)` needs no call. In the select
  list it does.
- **A model predicate under a LIMIT runs as one task.** The design had the coordinator hand credits to the
  workers. But requests go to their shards' owners anyway, so one asker can use the whole quota's owners,
  and the credits become a local counter with no protocol.
- **Without a LIMIT, select-list calls go below the final sort.** Above it, rows would have to leave in
  order, and one 40 s straggler would hold back all the rows behind it.
- **A model in an outer join's condition** is planned as a correlated subquery, so only the pairs that pass
  the cheap conditions are asked about.

## The reference is PostgreSQL
The property test needs a naive, lazy, row-at-a-time evaluator. One written here would have shared the binder
and its author's assumptions. PostgreSQL is such an evaluator, so the fake model is written as three PL/pgSQL
functions that report each call.

## What testing found
The first 60 stated call counts all held on their first run. The generated queries did the finding.

| found by | fault |
|---|---|
| 2 of the first 300 seeds | An internal error. A subquery in a LEFT JOIN's condition got a guard that used the right side. |
| asyncpg's type look-up | A condition that raises an error was pushed below a join, and fired for rows that the join would have dropped. |
| reading promise by promise | `answer IN (SELECT ...)` and joins on an answer were hashed before a LIMIT could stop them. See [stopping early](stopping-early.md). |
| the same | A sample in a join condition or on the left of IN was drawn for each pair of rows. |
| seed 25, once the generator was stronger | `cheap OR answer IN (SELECT ...)` asked about every row: making the answer a join key lost its guard. |
| the seeds that still made more calls than PostgreSQL | Answers aggregated below a selective join were asked for groups that the join then dropped. `SkipUnjoinedGroups` now handles joins on the grouping keys. |

The first generator was too weak, and 2,500 seeds without a wrong row hid that. Three planted bugs showed it:

| planted bug | seeds of 150 that failed, first generator | stronger generator |
|---|---|---|
| a deferred call is made for rows padded by an outer join | 0 | 4 |
| guards are dropped | 4 | 8 |
| NULL always decides an AND or an OR | 1 | 2 |

The last column may count seed 25, which at that time failed without a planted bug too. The stronger generator
has more joins, fewer filters and arguments that are never NULL.

With it, 3,000 seeds gave no wrong row and 6 queries that made more calls than PostgreSQL. All 6 have answers
under an aggregate, window or set operation, with a join or LIMIT above. From reading them, PostgreSQL never runs or
never finishes that input, because the other side is empty or its rows happen to be in order. Such
aggregates now wait for a partner to exist, which fixed seeds 1439, 2294 and 2419. Seed 583 still makes 24 calls
against 22, and 4 of 2,000 fresh seeds are over too. They are left failing rather than explained away in the
test. They are outside the 150 seeds that run by default.

The test's tables are tiny, so it mostly sees broadcast joins. It was run once, on 800 seeds of the first
generator, with the thresholds for broadcast, coordinator scans and top-k set to 0. Nothing failed.
