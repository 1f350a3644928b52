# Z167. A refresh over an external table keeps a struct's dropped fields
Status: fixed
Found by: an independent tester (a model), on connectors, logins and upgrades
Test: `MaterializedViewsTest.aRefreshFollowsTheFieldsOfAnExternalStruct`

A struct is `jsonb` in a plan, so the key of a stage did not see its fields, and the old pieces were reused. Before the fix the test's view still had the dropped field.
An external table now carries a hash of its whole schema and name mapping into the key. It costs a full refresh after any change of that schema, from stored answers.
