# Z6988. Some replacements still replace random answers without an error
Status: open
Found by: an independent tester (a model), who tried to break the fixes of views
Test: `RandomAnswersOfViewsTest.swappingJoinsThatDifferInARangeLosesNoAnswer` and `aNewFirstNumberInAnUnnestedListLosesNoAnswer`; the fixed forms: `rowsKeepTheirAnswersWhenTheirKeysAreWrittenOtherwise` and `aReplacementThatWouldLoseAnswersIsRefusedBeforeAnyCall`

Swapping two joins of one table that differ only in `kind = 0` and `kind = 1` replaced 12 of 12 answers. A new first element of `unnest(ARRAY['de', 'fr'])` replaced 24 of 24.

The first now keeps its answers, and the second is refused. By reading, their kin still pass: two readings that differ only in a range or a date, and a list that is no constant array of texts.
The descriptions leave those out because the clock may change them at any refresh. Describing the query before its constants are folded would end that.
