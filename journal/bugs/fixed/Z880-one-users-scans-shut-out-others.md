# Z880. One user's scans shut out everyone's ordinary queries
Status: fixed
Found by: an independent tester (a model), under load
Test: `MemoryPoolTest.aUserWhoHoldsLittleIsAdmittedPastOneWhoHasFilledThePool`, `PlacesTest.onlyAFewScansThatEachFillTheCoresRunAtOnce`

Beside 100 scans of one user, another's sum of 0.19 s took 433 s. The scans filled the memory pool and shared the cores evenly, so none ended early, and any query over 2 million rows waited for them.

Cores, memory and places are now shared by user. See [fair shares](../../fair-shares.md).
