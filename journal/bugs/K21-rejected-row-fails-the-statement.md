# K21. A row that a model predicate rejects fails the statement
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MovedCallsTest.aRowThatAModelRejectsRaisesNoError`

**How it showed.** `SELECT to_date(day, ...) WHERE ai_filter(day, 'Is it a date?')` failed on a rejected row. So did sort and join keys, set-returning
functions, scalar subqueries and assignments. It was found a second time as M6.

**Cause.** Model predicates are tested last. A value waits for them only if it is on `Terms.needsItsGuard`'s short list, and a key never does.

**A fix would** defer every value that can fail. Doing so for keys would make sorted queries ask about the whole table, so the predicate should be
tested early only on rows whose key fails. None has been tried.
