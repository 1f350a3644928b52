# Z5110. A column with no values is text
Status: fixed
Found by: an independent tester (a model), from other systems' reported faults
Test: `FileColumnsTest.emptyStringsInAColumnWithoutValuesFitAnyUse`, `FileColumnsTest.nullsInAColumnWithoutValuesFitJsonsOperators`

If every `ClosedDate` was `""`, `IS NULL` was false and a cast failed. If every `rating` was null, `->>` failed. One more row with a value made all three right.

The binder knew such a column only in a load, and only where it was assigned. Now any read marks it, and [each use decides](../../columns-by-name.md#a-column-without-values) its type. The tests compare a row alone with the same row beside one that has a value.
