# C19. A materialized view hangs while it copies stored answers
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `WaitsTest.aViewCopiesStoredAnswersThatFillItsLink`

**How it showed.** A view over 3,000 stored embeddings of 3,072 numbers hung in 6 of 8 tries.

**Cause.** Look-ups stop while the statement's answers are backed up. When they have drained, `OwnedStatement` wakes the view's `Outcomes`, but not
the one that searches the common shelf.

**Fix.** `Outcomes.flush` also flushes the searches of the common shelf.
