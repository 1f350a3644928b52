# Z3940. On a slow machine, all waiting large steps go at once
Status: fixed
Found by: a developer (a model), looking for chance in `OutsideInputsTest`
Test: `LargeStepTest.stepsThatWaitForTheirTurnHoldLittleOfTheHeap`, `StepTurnsTest.aTurnThatLastsTooLongGoesToTheNextAlone`, `OutsideInputsTest.itRunsOrFailsAlone`

That test was not seen to fail. The code and the collector's log showed three ways in which it could:

- Once one [large step](../large-steps.md) had lasted 10 s, all that waited went on together, and each found the same room. The turn now passes to the next alone.
- PostgreSQL's arrays were decoded without a turn. Thirty reads took a worker's heap to 519 of 524 MB, with seven compactions that the JVM had to force. They now take turns.
- A step was uncounted until it was large. So each of thirty CSV readers could grow a buffer of 8 MB and then wait for its turn, however full the heap was. [Lesser steps now share an eighth of the heap](../large-steps.md#lesser-steps), and wait for the turn once that is taken.

**Cost.** Each stalled step holds the others up for 10 s, where all together did before. On a small node, many lesser steps at once take turns too.

The JVM still forces a compaction now and then, to find room in one piece for a large array. What counts is the heap that is left in use: it was at most 435 of 524 MB before, and 407 MB afterwards.
`LargeStepTest` has no clock, and was seen to fail with the share unbounded. `OutsideInputsTest` is unchanged.
