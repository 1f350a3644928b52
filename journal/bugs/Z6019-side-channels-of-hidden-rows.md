# Z6019. Time, skipped rows and errors tell of hidden rows
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A query's time, the rows that it skips, and whether it fails tell something of what a view, policy or grant hides. Copy the visible rows to a table where that matters.

**Cause.** Scans skip files by hidden values too. Time cannot be hidden, but the count of skipped rows could be withheld.

No fix has been tried.
