# Z6964. A cast to text does not settle a column of empty strings
Status: fixed
Found by: an independent tester (a model), trying to break the fix of [Z6011](Z6011-empty-string-is-also-null.md)
Test: `FileColumnsTest.emptyStringsInAColumnWithoutValuesFitAnyUse`

`v::text IS NULL` was refused with the advice to cast the column. The column is bound as text, so the cast left nothing in the term.

That cast now stays, as it does for an enum. `coalesce(v, '')`, which has one answer under both readings, is allowed too. `v IS NULL OR v = ''` still needs the cast.
