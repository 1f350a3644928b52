# Z948. A view's shown definition fails if it names a column with its schema

Status: fixed
Found by: an independent tester (a model), on shown definitions
Test: `ViewColumnsTest.theShownDefinitionOfAColumnThatNamesItsSchemaRuns`

Once the table or its columns have changed, `ShownQuery` gives it an alias, which `public.t.a` does not find. The text failed with 42P01 when it was run. The view itself was right.

Such names now lose their schema.

No tester has tried to break the fix yet.

Fixed later: [Z3197](Z3197-shown-definition-repeats-a-name.md). A shown definition fails if it uses its table's name for something else too.
