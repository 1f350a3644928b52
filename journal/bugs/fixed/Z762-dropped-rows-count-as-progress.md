# Z762. Rows that need no call count as a job's progress
Status: fixed
Found by: an independent tester (a model), in the console
Test: `ProgressTest.rowsThatNeedNoAnswerAreNoProgress`

The manual's job showed 53% at 262 of 4,166 rows, and 4.6 s left when 67 s remained. Progress went by rows scanned, and a file whose rows the filter all dropped was done at once.

**Fix.** It now goes by answers. See [Measuring progress](../../measuring-progress.md).
