# Z6042. An estimate's NULL group has too wide an interval
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

The interval of an estimate's NULL group can be wider than was asked.

**Cause.** Not traced.

No fix has been tried.
