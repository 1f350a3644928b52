# Z114. A materialized view that casts text to a date buys all its samples again at every refresh

Status: fixed
Found by: an independent tester (a model), on the fix of M11
Test: `MaterializedViewsTest.aCastOfTextToATimeRedoesOnlyThePiecesWhoseTextNamedThePresent`

The fix of M11 gave no lineage to a plan with any cast of text to a time, since the text might be `'today'`. A full refresh is
free only for stored answers, and not for samples.

The cast now notes when it really meets such a word, the piece records that, and only those pieces are redone. A cast on the
joined side still makes the refresh full, since its rows are staged anew each time. The first refresh after the upgrade is full
for every view, because the pieces' keys have changed.
