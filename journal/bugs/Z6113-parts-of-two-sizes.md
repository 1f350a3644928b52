# Z6113. A large export fails on a store that wants equal parts
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `S3StoreTest.thePartsOfSixGigabytesHaveOneSize`

An export of over 5.24 GB fails on a store that wants parts of one size, such as R2.

**Cause.** `S3Upload` doubles the size after 1,000 parts.

No fix has been tried.
