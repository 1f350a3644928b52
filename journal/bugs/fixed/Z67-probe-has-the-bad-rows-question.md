# Z67. A row whose own question is refused fails its statement
Status: fixed
Found by: an independent tester (a model), on the fixes for failed calls
Test: `GoodRowsTest.aRowWhoseOwnQuestionIsFilteredFailsAlone`

The fix for [G3](G3-shared-context-is-not-too-long.md) caused it, and no release has it. Small sites now need probes, and with the other rows' answers stored, the probe had the bad row's own question.
A stored answer now gives the probe its prompt. If there is none, a probe that is refused as filtered or too long is followed by one with no instruction.
