# Z115. Some shown definitions still change meaning when saved again, and some do not parse
Status: open
Found by: an independent tester (a model), on the fixes of the planner and of definitions
Test: `ShownDefinitionsTest.aViewKeepsARenamedFunction`; the fixed part: `ShownDefinitionsTest.aViewKeepsItsRows`

These are gaps in the fix of [Z21](Z21-shown-definition-names-other-tables.md).

**Fixed.** An alias list on a join named a table's new column, `TABLESAMPLE` was left outside the subquery that stood for its table, and a replaced quoted name ran into its neighbours.

**Open.** If a view calls two overloads and one is renamed, the text is shown as typed, and saving it may silently call another overload. Which overload each call meant is known only
by binding the text, and showing it only parses. A column that is named after a renamed function also loses that name, which saving refuses. Neither has been tried.
