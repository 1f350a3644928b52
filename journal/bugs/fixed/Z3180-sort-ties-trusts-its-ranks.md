# Z3180. sort_ties fails with an internal error on too few ranks
Status: fixed
Found by: a generated test, once a new function had shifted its seeded choices
Test: `LargeArgumentsTest.noFunctionEndsANodeOrOutlastsACancel`

The planner always gives this function one rank for each element, but SQL can call it too. With fewer it failed with XX000. It now checks them, and fails with 22023.

No tester has tried to break the fix yet.
