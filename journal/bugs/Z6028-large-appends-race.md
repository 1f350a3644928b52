# Z6028. Appends of very many files race
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

Appends of very many files race for their table in no order, so one can wait for minutes.

**Cause.** Only appends with up to 256 kB of descriptions are grouped.

No fix has been tried.
