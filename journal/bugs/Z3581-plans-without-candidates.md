# Z3581. Some plans cannot list their candidates, so their LIMIT may ask about every row
Status: open
Found by: its author (a model), while fixing Z410
Test: `MovedCallsTest.aLimitStopsCallsInAnyPlan`

These keep the streaming plan, with the gaps that [candidates first](../candidates-first.md) closed elsewhere. The rows are right.

| What the statement has | Why |
|---|---|
| A fetch size in place of a LIMIT, a count that is a subquery, or `WITH TIES` | The rule starts only from a constant count, or one for each outer row. Over `EXCEPT`, `LIMIT (SELECT 5)` made 16,564 calls |
| A count that takes values from two outer levels, or could differ on a second run | It never reaches the numbering of its subquery |
| A recursion, or a series that is long or has computed bounds | The candidates may have no end |
| `ai_agg`, `agreement`, `recall` or an estimate | Each has rules that expect the streaming plan |
| A random answer about a pair of rows, or one that two nodes use | It has no one row to be keyed by |
| `dense_rank`, `ntile`, `nth_value` and their like, a running total, or a frame of over 100 rows | No lookup is written for them, or it would take quadratic time |
| A group with an answer among its keys, beside plain ones | Its candidates are not listed |
| A view that hides rows or looks them up by answers, whose tables the reader may not read | The reader's conditions must not decide what is asked |
| A join on an answer, where the plain keys leave over 1,000 pairs and over two for each row | Each pair would be a trial ([Z3802](fixed/Z3802-limit-tries-every-label-with-every-row.md)) |
| A model predicate beside a condition on a plain subquery that may find two rows | Trials would ask first ([Z4161](fixed/Z4161-trials-ask-before-a-looked-up-key.md)) |
| Over 40 lookups | Each takes a join and a fragment |

Only the test's three, the random answer about a pair and the computed count were run. No fix was tried.
