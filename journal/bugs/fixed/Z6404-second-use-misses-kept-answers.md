# Z6404. A second use of a kept call gets other answers than the first
Status: fixed
Found by: an independent tester (a model), on replaced views and kept answers
Test: `ReplacedViewsTest.everyUseOfAQuestionGetsItsKeptAnswers`

After `KEEP ANSWERS`, a replacement with the call in two branches of a union bought 36 of 40 texts again, and 24 labels changed.

**Cause.** Uses were grouped by their text's variable, and each earlier question went to one group.

**Fix.** Kept answers go by the text's digest, so they need no match of columns. A use that is new, or has no column to pick its texts by, reads the table of another use of the same model and question. It costs a join for each use.
