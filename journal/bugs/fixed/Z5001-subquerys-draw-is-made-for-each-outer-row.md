# Z5001. A subquery's draw is made for each outer row
Status: fixed
Found by: an independent tester (a model), checking the promises of 0.5.0
Test: `DialectTest.randomValuesAreDrawnAsOftenAsInPostgres`, `CallCountTest.makesTheStatedCalls` (samples.calls)

`id = ANY (ARRAY(SELECT ceil(random() * 20000)::int FROM generate_series(1, 200)))` kept 0 to 2 rows, and not about 200. `(team, 1) = (SELECT floor(random() * 20)::int, 1)` kept rows of all 20 teams, and with a model's random answer made a call for each row.

**Cause.** Both forms put the select list into the comparison, where a draw that used no column went to the outer side. [Z200](Z200-draw-in-a-list-is-made-once.md) had mended only `IN` and `ANY` over a query.

**Fix.** [No comparison holds a draw](../../where-draws-belong.md). The generator's queries were seen to differ from PostgreSQL first.
