# Z68. A job whose new rows all fail commits them if it is submitted often enough
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aHopelessJobIsNotExcusedByBeingRunAgain`

The first fix for [G15](G15-whole-night-of-nulls.md) marked failed rows wherever the site had found a stored answer, so each failed run excused up to 100 more. Only a run that buys an answer leaves marks now.
The tester's other case, above temperature 0, is [Z91](Z91-sampled-night-of-nulls.md), and is open.
