# Z443. One 503 to a probe makes a real length limit look like an outage
Status: fixed
Found by: an independent tester (a model), on the fix of Z90
Test: `GoodRowsTest.aDenseTextFailsItsRowWhereProbesOfItsLengthPass`

A dense row failed at a length that a probe passes. [Z90](Z90-errors-for-all-long-texts.md)'s first probe met a 503, the next was answered, and the statement failed with 39004, as the test's did.

Probes now have a length at which probes are known to have failed, and a failure counts only if it is of the rows' kind.

**Later.** Z90's last fix removed those probes, and 39004.
