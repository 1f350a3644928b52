# Z341. A volatile function does not see its statement's rows, so `next_id()` stores duplicates
Status: fixed
Found by: an independent tester (a model), on what programs write and read back
Test: `VolatileFunctionsTest.aWriteOfSeveralRowsThatItWouldHaveSeenIsRefused`, `VolatileFunctionsTest.otherWritesGoThrough`, `VolatileFunctionsTest.aWriteThroughAnAggregateOrAViewThatIsReadTwiceIsRefused`, `VolatileFunctionsTest.everyWriteThatGoesThroughAgreesWithPostgres`

**How it showed.** With `next_id()` as `max(id) + 1` of the target, an `INSERT` of three rows stored 1, 1, 1. PostgreSQL stores 1, 2, 3. All eight cases of the first test committed.

**Cause.** The parser dropped `VOLATILE`, which is also PostgreSQL's default, and a call is replaced by its body on the statement's snapshot. That is what `STABLE` means.

**Fix.** Writing row after row is not something that this engine can do, so such a write fails with 0A000 at its second row. `VolatileReads` notes the tables that are read inside
a volatile function. For an `UPDATE` only the columns that it sets count, and a view counts as reading all that it selects.

**Rejected.** Refusing the function, or any write that might have two rows, would take away `UPDATE ... SET id = next_id() WHERE ...` of one row, which is right. A call in a condition stays as it was:
`WHERE at > last_loaded()` is an ordinary load, and PostgreSQL's own result there depends on its plan.

The first guard also refused a function that looks one row up by its argument. `DialectTest` has such an `UPDATE`, which agrees with PostgreSQL, and a full run caught that. A call now counts only if its body has an aggregate, or its arguments use no column.

**Which calls count.** Two versions judged a call by its clause. The first refused ordinary loads ([Z432](Z432-watermark-in-a-subquery-is-refused.md)), and the second missed views, `UNION ALL` and [Z471](Z471-volatile-call-in-a-correlated-subquery.md).
A third, `RepeatedSubqueries`, traced each written value back through the bound statement. A call counts if its result reaches a written row, and it runs for each row of a query, has a column for an argument, or stands in a later branch of `UNION ALL` or row of `VALUES`.

**What tracing missed.** 272 writes, of 17 shapes with 16 ways to call, were compared with PostgreSQL 16: 106 agreed, 140 were refused and 26 differed. Twelve of those were a window's argument, which is now traced too.
The others call it in a correlated aggregate, in a condition, through a `STABLE` function in `LATERAL`, or in a one-row view that a later branch reads. Following aggregates would refuse a watermark such as `max(last_loaded(key))`, and the binder shares a view as it does a `WITH` query, which does run once.
`RETURNING next_id()` sees the table as it was, and stores nothing.

**The last design turns the guard round.** Each version so far listed what is unsafe, and let every unknown shape through. Now any call that reads what the write changes is guarded, in any clause and with any body. Two forms are allowed:
a watermark in `WHERE`, and a call in an uncorrelated query of one row that is needed before the first row is written. `FirstSubqueries` finds the second by entering only shapes where that is certain. [Z1280](Z1280-limit-of-max-and-min.md) later removed the first.
A flag in the binder's scope was the plan, but it would have had to be cleared by each construct that delays an operand, which is again a list of what is unsafe.

Comparing with PostgreSQL found three more forms, which the same guard covers. `CASE WHEN id = 1 THEN 7 ELSE (SELECT next_id()) END` needs its subquery only for the second row. `DELETE ... WHERE rows_left() > 1`, which had no guard, deleted the row that PostgreSQL keeps.
`RETURNING next_id()` sees even the first row in PostgreSQL, so it is refused outright.

Four writes that went through now need `STABLE`: a look-up of one row, a call with a column in a condition, one in a `WHEN` condition, and one in a view's unread column. Without unique keys, the first cannot be told from [Z581](Z581-last-row-of-a-group-by-sorting.md).

**It costs** the word `STABLE` on a new function that is meant to see the table as it was. Earlier releases did not keep the label, so their functions count as stable until they are replaced.
They cannot be made volatile at the upgrade: ab2ea7d3 stores a declared `STABLE` in the same way, and shows both as `STABLE`.
