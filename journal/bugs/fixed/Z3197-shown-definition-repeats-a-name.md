# Z3197. A shown definition fails if it uses its table's name for something else too
Status: fixed
Found by: a developer (a model), reviewing the fix of Z948
Test: `ViewColumnsTest.theShownDefinitionRunsThoughAnAliasRepeatsItsTablesName`

The fix of [Z948](Z948-shown-column-with-a-schema.md) worked on tokens, and left the text alone once the bare name occurred again. A join of `a.t` and `b.t` failed too. The view itself was right.

**Fix.** The parser notes the items of each `FROM`, and `TableReferences` finds which one a name means. A changed table gets a new alias if its name alone would mean another item.
Binding the view would tell too, but a listing of the catalogs would then open files and other systems.

**Cost.** If such a table's whole row is used as well, the definition is shown as a comment, like others that cannot be written out. Nine of the test's ten cases were seen to fail first.
