# K21. A row that a model predicate rejects fails the statement
Status: open
Found by: an independent tester (a model), while reproducing what the journal and the manual admitted
Test: `MovedCallsTest.aRowThatAModelRejectsRaisesNoError`; the fixed part: `MovedCallsTest.aResultIsNotComputedForARowThatAModelRejects`

`SELECT to_date(day, ...) WHERE ai_filter(day, 'Is it a date?')` failed on a rejected row. So did sort and join keys, set-returning functions, scalar subqueries and
assignments. It was found a second time as M6. Model predicates are tested last, and a value waited for them only if it was on `Terms.needsItsGuard`'s short list.

**Fixed.** A value that goes only to the result, or to the rows that are written, now waits unless it cannot fail.

**Open.** What a sort, join, group, union, set-returning function or subquery uses is still computed first. Making it wait would have sorted queries ask about the whole
table, so the predicate should be tested early only on rows whose key fails. That has not been tried.
