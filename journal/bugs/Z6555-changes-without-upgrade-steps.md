# Z6555. Two changes of 0.6.0 have no upgrade step
Status: open
Found by: an independent tester (a model), with a script of its own
Test: none yet

0.6.0 took the names `strip_html`, `strip_quoted`, `ai_chunks` and `ai_confidence`, and gave `system.usage` two more columns, with no upgrade step. Qualify your own functions, and name the columns.

**Cause.** No test compares a release's built-in names and system columns with the last one's. The columns are Z6556.

No fix has been tried.
