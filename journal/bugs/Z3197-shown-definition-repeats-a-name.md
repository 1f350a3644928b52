# Z3197. A shown definition fails if it uses its table's name for something else too
Status: open
Found by: a developer (a model), reviewing the fix of Z948
Test: `ViewColumnsTest.theShownDefinitionRunsThoughAnAliasRepeatsItsTablesName`

`SchemaPrefixes` ([Z948](Z948-shown-column-with-a-schema.md)) works on tokens, and leaves the text alone once the bare name occurs again. The view itself is right. No fix was tried. It needs the binder's scopes.
