# Z2461. One 404 to a poll loses a batch
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `BatchSimulationTest.spoiledRepliesLoseNoAnswerAndChangeNoBill`, `BatchSimulationTest.aBatchThatWasWrittenOffIsCollectedIfItComesBack`

A job of 1,000 texts was sold 2,000 answers and counted 1,000. The lag was counted from the start of the phase, so any later 404 was final, and the next step deleted the files.

The lag now runs from the first miss, and a batch that gave nothing is not deleted for a day. [The design](../../closing-a-batch.md) has the options and the cost. The test needs the new code, so it was not seen to fail.

An independent tester (a model) then tried short and long spells of 404, and the fix held.
