# Z5320. A correlated subquery shares its draws among the outer rows, and some operands are drawn twice
Status: fixed
Found by: a developer (a model), writing the generated test for Z5001
Test: `DialectTest.randomValuesAreDrawnAsOftenAsInPostgres`

`EXISTS (SELECT FROM pair HAVING max(coin()) = o.one)` and `1 IN (SELECT max(coin()) * o.one FROM pair)` tossed their coins once for all rows of `o`.
By reading, a closed subquery inside a correlated one could be drawn for each outer row, and `(a, b) < (c, d)` and `jsonb_to_record` evaluated an operand once for each use.

**Cause.** Decorrelation computes once whatever uses no outer variable, and draws were tied to the outer row only if the select list alone used it. The binder repeats an operand's term where it needs its value twice.

**Fix.** [`DrawForEachRun`](../../where-draws-belong.md) ties the draws of every correlated subquery, and the binder computes such operands first.
