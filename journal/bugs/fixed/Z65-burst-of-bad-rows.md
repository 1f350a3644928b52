# Z65. A hundred bad rows that are neighbours fail a statement that has thousands of answers
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aBurstOfBadRowsAmongAnswersFailsOnlyThose`

The fix for [G15](G15-whole-night-of-nulls.md) caused it, and no release has it. Any 100 new failures in a row were fatal.
A site that has bought answers in this run is spared again if a probe gets one, as before. A cap cannot change during a statement, so this does not bring G15 back.
