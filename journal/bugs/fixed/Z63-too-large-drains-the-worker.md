# Z63. A few rows that get llama.cpp's 500 "too large" stop a job's requests
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.textsThatAServerFindsTooLargeHoldUpNoOthers`

The fix for [G3](G3-shared-context-is-not-too-long.md) caused it, and no release has it. Every 500 that said "too long" made the row wait until its worker had nothing else open, at each try, and a job fell to 6% of its quota.
Only the words for a context that several requests filled do that now.
