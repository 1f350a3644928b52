# Z3940. On a slow machine, all waiting large steps go at once
Status: open
Found by: a developer (a model), looking for chance in `OutsideInputsTest`
Test: `LargeStepTest.lesserStepsDoNotTakeTheWholeHeap`; the fixed part: `StepTurnsTest.aTurnThatLastsTooLongGoesToTheNextAlone`, `OutsideInputsTest.itRunsOrFailsAlone`

That test was not seen to fail. The code and the collector's log showed three ways in which it could:

- Once one [large step](../large-steps.md) had lasted 10 s, all that waited went on together, and each found the same room. The turn now passes to the next alone.
- PostgreSQL's arrays were decoded without a turn. Thirty reads took a worker's heap to 519 of 524 MB, with seven compactions that the JVM had to force. They now take turns.
- **Open.** A step is uncounted until it is large. So each of thirty CSV readers can grow a buffer of 8 MB and then wait for its turn, however full the heap is. [A shared eighth of the heap](../large-steps.md#lesser-steps) was built, and undone.

**Cost.** Each stalled step holds the others up for 10 s, where all together did before.

The JVM still forces a compaction now and then, to find room in one piece for a large array. The heap that is then left in use was at most 435 of 524 MB.
