# Z91. With a model that does not reuse answers, a job can still commit only NULLs from its second night on
Status: fixed
Found by: the author of the fix for G15 (a model)
Test: `GoodRowsTest.newSamplesThatAllFailAreNotExcusedEither`, `GoodRowsTest.aFewFailedSamplesOfATextDoNotExcuseThemAll`, `GoodRowsTest.lastNightsFailedSamplesMayFailAgain`

**How it showed.** A job whose 3,000 samples were all cut off ended with no error, and the first two tests failed on that: they expect "inputs in a row failed".

**Cause.** [G15](G15-whole-night-of-nulls.md) forgives a failed row only if its key has a mark. A sample's key holds its statement's id, and so does its shard, so no later
statement could find the mark. These models kept the old rule, which forgave every row.

**Fix.** A sample's mark goes by its question and text (`FailureMarks`), and the exception is deleted. All such marks are in one shard, so an owner loads only one that is not its own.
One prompt is often sampled many times, and one failure must not excuse them all. So the n-th failure of a text at an owner has the n-th mark.

**Not chosen.** Taking a sample's shard from its text would put the mark at its owner, but would change stored keys, and send all samples of one prompt to one worker.

**Cost.** A failed sample waits for a listing of the store, unless its owner has that shard. Failures that come together share one.
