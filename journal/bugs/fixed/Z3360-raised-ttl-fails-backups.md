# Z3360. After cache_ttl is raised, every backup of a sound store fails
Status: fixed
Found by: an independent tester (a model), on the fix of Z2560
Test: `SuccessionTest.aFileMayBeGoneOnlyIfItExpiredBeforeItsTtlWasRaised`

A file of answers expired and was deleted, and `cache_ttl` was then raised. The next backup judged the file by the new setting, and called it lost. No release had this.

A file is now also excused if it is older than the oldest answer that its model may still use. The test was seen to fail first.
