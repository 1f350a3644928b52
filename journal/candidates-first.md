# Candidates first, calls last

**Problem.** A LIMIT stopped calls only where rows could stream past them in one driver. Three rounds had rewritten one shape after another into such a stream, and [the generator](limit-shapes.md) still found 46 of 160 shapes over the bound.

## The form

Every relation is split into **candidates**, which is plain SQL, and **unknowns**: conditions and values that take answers. An unknown is a term, or a **lookup**, which tries a row's partners by their place in a group until enough pass.

| Operator | Candidates | Lookup |
|---|---|---|
| `EXISTS`, `IN` | The outer rows, with their count of partners | Until one passes |
| Outer join | The pairs, and each row that may be padded | Whether a padded row has a match |
| `GROUP BY`, and so `UNION`, `EXCEPT` and `INTERSECT` | The groups | Whether the group has a row, and one for each aggregate |
| Window, inner LIMIT, OFFSET | The same rows, with their places | Among the places around the row |

A partner is a candidate too, so lookups nest, and no rule knows what lies below it. `Foresight` drops the candidates that no answer can save, which is all that `EXCEPT` and the full join needed.

`TrialChain` stacks the lookups in one driver. `TryPartners` repeats a row for each place, an ordinary join fetches that one partner, and `SumUpPartners` gives the row back. Values get a second chain above the LIMIT, so skipped rows cost nothing.

One class, `TrialSearch`, serves candidates and partners. It settles trials in order, so a failed call counts only if its trial is needed. A trial that is not yet needed is paid from the slack.
Copies of a call share one outcome through the statement's table. A random answer joins that table, keyed by its row's origin.

## Options

The first three were reasoned about, not built.

| Option | Why not |
|---|---|
| Join each row to all its partners, and aggregate the stream, as `SubqueryByRow` does | A group's end shows only in the next row. Each level then reads ahead, and a gate inside a gate waits for ever |
| Carry the partners in arrays | No bound on a row's size, and quadratic for windows |
| Union the branches with tags, under one gate | It covers set operations, but no nesting, and no window |
| Use the form for every LIMIT, and delete the older rules | It sorts all candidates, and holds all partners in one task. `row_number() OVER ()` with `LIMIT 30` on a million rows took 4.2 s, against 0.2 s streaming. Jobs and views with random answers need their old plans too |

So the planner makes the streaming plan first. If `StoppedByLimits` cannot show that it keeps the bound, it plans again in this form, and takes that if it is affordable and stops every call that the first did. **No older rule was deleted.**

## Results

`LimitShapesTest` has no shape over the bound: neither among CI's 160, nor in 2,300 deeper ones of other seeds. `StackedLimitsTest` compares trees of 45 operators with PostgreSQL, on keys that repeat and are NULL, with refused texts under both error policies. It ran 1,000 seeds with no wrong row.

On a million tickets of 230 MB, with two workers of 2 GB on a busy machine, one run each:

| Query | Streaming | Candidates first |
|---|---|---|
| `EXCEPT ... LIMIT 10` | 303,991 calls, 19 s | 48 calls, 4.8 s |
| `FULL JOIN ... DESC LIMIT 10` | 633,940 calls when cut off at 40 s | 28 calls, 4.9 s |
| `lag`, `LIMIT 10 OFFSET 2000` | 2,010 calls, 0.4 s | 10 calls, 3.0 s |
| Groups, `ORDER BY random() LIMIT 3000` | Not run | 19,144 calls, 25 s |

## What failed

- **A row's number took quadratic time.** Each row counted the passes before it from the start, and `LATERAL (... LIMIT 600)` over 20,000 rows passed 40 s. Searches with the same partners now go on from each other (`SharedProgress`): 2.1 s.
- **`ORDER BY id, count(*)` failed on a refused row just after the LIMIT,** since the sort needed the next row to end its ties. Candidates that tie are now needed together, and a row of NULLs ends them.
- **The first rule of what is at stake counted only calls that the LIMIT did not reach.** `EXCEPT` reaches its calls and wastes them, so on large tables nothing changed. The generator's 240 rows could not show that.
- **Two independent testers (models) found eight regressions that both generators had missed:** Z3660, Z3661, Z3663, Z3664, Z3666, Z3720, Z3722 and Z3723. Two gave wrong rows, and two came from mending the others.

## Cost

Such a statement is planned twice, reads its tables several times, and sorts before its first call. Partners that spill are read again for each round of trials, which is most of the 25 s above.
Calls that do not depend on each other are made one after another for a row. Each copy of a call is a site of its own in `EXPLAIN`, whose estimate counts them all.

What remains is [Z3580](bugs/fixed/Z3580-random-answers-of-jobs-under-a-limit.md), [Z3581](bugs/Z3581-plans-without-candidates.md), [Z3582](bugs/Z3582-limits-over-large-tables.md) and [K10](bugs/K10-replay-spends-limit-again.md).
