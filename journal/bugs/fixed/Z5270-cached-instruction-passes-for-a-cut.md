# Z5270. A cached instruction passes for a cut input
Status: fixed
Found by: an independent tester (a model), on the fix of Z5106, before its release
Test: `DoubtfulRepliesTest.anInstructionThatIsLeftOutOfTheCountIsNoCut`

A mock server counted only the tokens that its KV cache lacked, and reported no cached ones. Under an instruction of 11 kB, the 5 of 50 rows that had over 500 tokens failed as `input_too_long`.
A cut is now judged by the row's own text. [What a reply means](../../what-a-reply-means.md#cut-inputs) says what that costs.
