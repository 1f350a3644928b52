# Z3940. On a slow machine, all waiting large steps go at once
Status: open
Found by: a developer (a model), looking for chance in `OutsideInputsTest`
Test: `StepTurnsTest.aTurnThatLastsTooLongGoesToTheNextAlone`, `OutsideInputsTest.itRunsOrFailsAlone`

That test was not seen to fail. The code and the collector's log showed two ways in which it could:

- Once one [large step](../large-steps.md) had lasted 10 s, all that waited went on together, and each found the same room. The turn now passes to the next alone.
- PostgreSQL's arrays were decoded without a turn. Thirty reads took a worker's heap to 519 of 524 MB, with seven compactions that the JVM had to force. They now take turns.

**Cost.** Each stalled step holds the others up for 10 s, where all together did before. Inputs just below the threshold are still uncounted.

**Open.** In one run afterwards, the arrays forced no compaction. Long CSV fields and xz dictionaries still did, so the test is less likely to fail, but not certain to pass. No test fails on it for sure.
