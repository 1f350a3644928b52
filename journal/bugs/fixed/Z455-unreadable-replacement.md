# Z455. A replaced answer comes back if the file with its replacement is damaged or unreadable
Status: fixed
Found by: the model that fixed Z451, as that fix's cost
Test: `AnswerStoreTest.aReplacedAnswerDoesNotStandInForOneThatCannotBeRead`, `AnswerStoreTest.aReplacedAnswerDoesNotStandInForADamagedOneOfTheSameSeries`

A worker that loads its shards from the store skips a file that it cannot read, and uses the older answers in the other files. Only its log says so. The test shows it without a cluster.

What the file held was not known, so any older answer of its shards might have been replaced. [Z311](Z311-returning-worker-gives-replaced-answers.md)'s first fix therefore bought them all again, and that was
[Z451](Z451-unreadable-file-costs-other-answers.md): one file of 20 answers cost 2,243 others.

**Fix.** An answer that replaces an unexpired one says so in its record, and goes to a file whose name says so too. If such a file is damaged or unreadable, a statement that finds an older answer in one of its shards
fails, and the error names the file. Any other file still costs only its own answers. An answer that is read back from the store is also dropped if the index knows a newer one.

**Not covered.** Files that ab2ea7d3 wrote have no mark. Nor has an answer whose buyer did not see the one that it replaced, as when a small statement does not wait for a load. A file that is deleted leaves no trace.
