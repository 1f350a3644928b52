# Z61. A short spell of refusals lowers good rows' caps for good
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aSpellOfRefusalsLowersNoCapForGood`

The fix for [G5](G5-cap-over-the-output-limit.md) caused it, and no release has it. After 1.5 s of 403, 15 of 500 good rows stayed at the lowest cap, where a cut-off was a 400, and were convicted.
A row now goes back to the full cap once the lowest is refused too, and each whole round is one strike. So a bad row of a reasoning model takes up to eight requests for each strike.
