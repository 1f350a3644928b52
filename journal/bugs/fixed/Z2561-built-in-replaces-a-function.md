# Z2561. A new built-in takes the place of a user's function
Status: fixed
Found by: an independent tester (a model), on restores and upgrades
Test: `NamesakesTest.storedDefinitionsKeepTheirFunctionWhicheverBuiltInTakesItsName`, `NamesakesTest.aScheduleKeepsItsFunctionAndANewCallMustChoose`

A user's `text_hash` from 0.3.0 lost its calls to the planner's function of that name. A view went empty, and a scheduled `DELETE` removed all 100 rows.
Stored SQL is bound afresh, and any built-in won, though views and jobs had recorded which function they meant.

`Namesakes` now decides, where both exist and the user's takes as many arguments:

| the call is | it means |
|---|---|
| in a view, a function, a job or a schedule | what was recorded |
| new, and has a schema | that schema's function |
| new, and the built-in is only the planner's | the user's |
| any other | nothing: 42725 |

Letting the user's function always win would have silently changed statements that call the built-in today. Always failing would have stopped
schedules. Renaming the planner's functions would have changed plans' hashes, and so made jobs redo their pieces.
The rule holds for any name, so no list of each release's names is kept.

`ALTER FUNCTION ... RENAME` accepted a built-in's name. Anyone could then have made `lower` ambiguous for all, so it fails with 42723, as `CREATE` does.

The first fix looked for a namesake in the newest catalog, so `SELECT now()` waited for a silent store. `RemoteStoreTest` caught that. The cached catalog is enough, since no new namesake can be made.

An independent tester (a model) then failed to break the fix.
