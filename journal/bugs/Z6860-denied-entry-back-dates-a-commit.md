# Z6860. A store that denies a new entry can back-date a commit
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: none yet

If an S3 store wrongly denies that a new entry exists, `AS OF` a time within that commit can later give other rows than a reader saw.

**Cause.** A commit is dated before its heads are written. This is what is left of [Z6350](fixed/Z6350-slow-head-back-dates-a-commit.md).
