# Z3240. For a minute after a missing object, a location believes false denials
Status: fixed
Found by: a developer (a model), while fixing Z3030
Test: `BucketLocationTest.soIsOneJustAfterAnotherWasReallyMissing`

Once a node had waited 20 s for an object in vain, it believed that bucket's 404s for a minute, so that a table with many missing files did not wait for each. A false 404 in that minute failed its row.

**Fix.** Each object of a location gets the whole wait. An object that was lately read would be no witness, since a bucket may deny some objects and not others.
**Cost:** every missing object takes 20 s and about 50 requests. So that those waits overlap, a denied row gives up its place among a task's 64 reads, for up to 448 rows. The cost on a large table was not measured. The tests were seen to fail first. No tester has tried the fix.
