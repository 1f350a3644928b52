# Where draws belong

**Problem.** The planner holds `x IN (SELECT y ...)` as one term: the subquery's rows, and the comparison `x = y` over them. That form does not say on which side a `random()` was written.
The planner guessed it from the columns that the draw used, and a draw that used none went to the wrong side. [Z200](bugs/fixed/Z200-draw-in-a-list-is-made-once.md) mended one form, and [Z5001](bugs/fixed/Z5001-subquerys-draw-is-made-for-each-outer-row.md) and [Z5002](bugs/fixed/Z5002-left-draw-is-made-for-the-subquery.md) were three more.

## The oracle

PostgreSQL can count evaluations with a sequence, but we have none, and a counting function would be product code that only a test uses. So `DrawGenerator` tosses one coin in a query over 4,000 equal rows, and compares the shares of true, false and NULL.
One toss for the statement treats all rows alike, one for each row gives a half, and two give a quarter or three. The rows are equal so that a plan which runs a subquery once for each distinct outer value shows too.

Before the fix, 104 of 400 queries differed from PostgreSQL 17. Many were of kinds that nobody had reported ([Z5320](bugs/fixed/Z5320-correlated-subquery-shares-its-draws.md)). After it, none of 2,000 did. Another seed then found [Z5322](bugs/fixed/Z5322-readings-of-a-with-query-differ.md) in two of 1,500.

## The design

| option | result |
|---|---|
| Mend the guess for each reported form | It cannot work where neither side uses a column |
| Give the term a left side and a select list of its own | Exact, but some twenty rules take the term apart |
| **Leave no draw in a comparison** | Chosen. The binder computes a left side that draws before the subquery, as a `Let`, and a subquery that draws computes its own select list. The guess is deleted, and the planner verifies that no comparison draws |

The relation alone now shows whether a subquery is correlated. `DrawForEachRun` runs before any rule moves things, and makes each draw of a correlated subquery use the outer variables, so that no later rule can compute it once.
It replaces a step that did this while subqueries became joins. That step saw only correlation in the select list, and by then could not tell a nested subquery's draws from the subquery's own.

**Wrong guesses.** We expected PostgreSQL to run all of a correlated subquery again. It keeps the rows of a function in `FROM`, which the generator showed. The first rule also took the groups below a `HAVING` for a `FROM` item, and drew them once.
And a raced job's check looked for a draw in the subquery's value, where there no longer is one, so such a job failed with 40001 until `Inputs` learned the new form.

## Where PostgreSQL has no one answer

- It evaluates the left side of `ANY` once if it hashes the subquery, and otherwise for each of the subquery's rows. We evaluate it once, as its manual describes, and since a model's answer for each pair would multiply the bill. The generator gives a left side that draws a subquery of one row.
- It turns some `IN`, `EXISTS` and `LATERAL` subqueries into joins, and then draws a closed `FROM` item once or many times, by the kind of join. We draw it once, since `EXISTS (SELECT FROM (a sample) s WHERE s.id = t.id)` means one sample. The generator has such items only in scalar subqueries.
- PostgreSQL 17 can turn a correlated `IN` into a join that keeps the subquery's rows for equal outer values. Two of 4,500 further queries differed from it, and both agreed once `enable_memoize` was off. The test uses PostgreSQL 16.

Random answers of a model are not tied to the outer row in this way. A closed part of a subquery would be bought again for each outer row, and stored views would lose their answers.

**Cost.** A scalar subquery that draws in a closed `FROM` item now reads that item for each outer row, as PostgreSQL does. `WITH` draws it once. No time was measured.
