# Z3521. A peer that cannot read its runs hides a replacement
Status: fixed
Found by: an independent tester (a model), by reading
Test: `AnswerStoreTest.aPeerThatCannotReadItsRunsHidesNoReplacement`

A worker that was asked about a key, and could not read its runs in 2 s, replied as if they had nothing. The asker, whose listing was older, then used a replaced answer. A peer's answer was also used where the asker's own look-up had ended as unknown.

The reply now says that it is uncertain, and the asker lists and reads the runs itself. If it cannot either, the look-up is unknown, as in [Z3148](Z3148-small-query-pays-at-a-silent-store.md). The test was not run on the old code. No tester has tried this.
