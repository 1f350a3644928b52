# Z6043. A full refresh with changes is slow
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

A full refresh in which some rows changed takes four to seven times as long as the first.

**Cause.** It compares its rows with those that they replace. The fix of Z3383 missed its target of three times.

No fix has been tried.
