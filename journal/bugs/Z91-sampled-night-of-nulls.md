# Z91. With a model that does not reuse answers, a job can still commit only NULLs from its second night on
Status: open
Found by: the author of the fix for G15 (a model)
Test: `GoodRowsTest.newSamplesThatAllFailAreNotExcusedEither`

[G15](G15-whole-night-of-nulls.md) forgives a failed row only if its key has a mark. A sample's key holds its statement's id, and so does the shard that it falls in, so no later statement can find the mark.
Counting all such rows would fail a nightly retry of 100 bad rows, which works today, so these models keep the old rule. A fix must keep the mark under the text, at that key's owner.
