# Z3501. A numbered folder that swaps one key for another can be misjudged
Status: fixed
Found by: the developer who fixed Z3245
Test: `LaterLoadsTest.aNewKeyThatTheTableCallsOtherwiseTakesNoMissingKeysPlace`, `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

This is what remains of [Z3245](Z3245-new-key-takes-a-missing-keys-place.md) and [Z3187](Z3187-numbered-folder-takes-old-columns.md). A new numbered folder has a new key in the place of a missing one, and the target has no column of that name.
`SELECT *` takes it for a renamed key, as the same statement does without `only_new`. If 0.4.0 loaded several such folders into the table, it takes it for a further key, as 0.4.0 did. Either can be wrong.

No rule can be right for both: the paths, the files and the table are those of Z2303 but for their spelling. A refusal would fail Z2303's own case, which is right today. A name for the feed would be a new option.

A second reading found no fix either. Types would settle this page's test, whose new key is a date, but not a text key beside two text columns. A refusal only where the table has a spare column still fails
`id,body` followed by `id,text`, a case of `aNumberedFoldersNewKeyDoesNotTakeThePlaceOfOneThatItLacks` that is right today. Neither was built.

**Fixed in 0.6.0.** Both readings assumed that no statement which was right might be refused. Without that, `*` [fills columns by name](../../columns-by-name.md), and a key that the table lacks fails with 42703.
