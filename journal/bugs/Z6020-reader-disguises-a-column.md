# Z6020. A reader can send a restricted column to any model
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `ReleasedColumnsTest.aReaderCannotFreeTheirCopyOfAColumn`

A reader can send a restricted column to any model, by disguising it for its `released_by` function or by resetting their copy's rule.

**Cause.** The rule guards against mistakes. Whoever may read a text can also retype it.

No fix has been tried.
