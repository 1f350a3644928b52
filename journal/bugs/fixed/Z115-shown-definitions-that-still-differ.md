# Z115. Some shown definitions still change meaning when saved again, and some do not parse
Status: fixed
Found by: an independent tester (a model), on the fixes of the planner and of definitions
Test: `ShownDefinitionsTest.aViewKeepsARenamedFunction`, `ShownDefinitionsTest.aViewKeepsItsOverload`, `ShownDefinitionsTest.aFunctionKeepsItsOverloads`, `ShownDefinitionsTest.aViewKeepsItsRows`

These are gaps in the fix of [Z21](Z21-shown-definition-names-other-tables.md). An alias list on a join named a table's new column, `TABLESAMPLE` was
left outside the subquery that stood for its table, and a replaced quoted name ran into its neighbours.

If a view called two overloads and one was renamed, its text was shown as typed, and saving it silently called another overload. So did a closer
overload that was made later. A column or table that was named after a renamed function lost its name: `column "f" does not exist`.

Only binding tells which overload a call means. So a definition now records, for each function, where its calls stand and which arguments were
converted (`UserCall`). The shown text renames those calls, adds the old name as an alias, and casts the converted arguments if the name has
several overloads, as PostgreSQL does. Binding at the time of showing was rejected, since it needs the viewer's privileges and reads files.
It costs one more binding when such a definition is made. Earlier releases' definitions get the record as [U4](U4-view-of-a-file-mixes-columns.md)'s do.
