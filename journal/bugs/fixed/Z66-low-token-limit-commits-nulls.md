# Z66. Under a token limit that is too low for every row, a job commits only NULLs
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aTokenLimitThatIsTooLowForEveryTextOnlyDelaysThem`

The fix for [K7](K7-text-over-the-token-limit.md) caused it, and no release has it. A text over the limit failed if only a probe would fit, and was left out of the run of failed rows.
It now fails only where the site's other rows have answers, and counts in that run. Otherwise it waits, with its reason.
