# Z948. A view's shown definition fails if it names a column with its schema

Status: open
Found by: an independent tester (a model), on shown definitions
Test: `ViewColumnsTest.theShownDefinitionOfAColumnThatNamesItsSchemaRuns`

Once the table or its columns have changed, `ShownQuery` gives it an alias, which `public.t.a` does not find. The text fails with 42P01 when it is run. The view itself is right. A fix would drop the schema from such names.
