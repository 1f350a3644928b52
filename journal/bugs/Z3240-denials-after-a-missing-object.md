# Z3240. For a minute after a missing object, a location believes false denials
Status: open
Found by: a developer (a model), while fixing Z3030
Test: `BucketLocationTest.soIsOneJustAfterAnotherWasReallyMissing`

Once a node has waited 20 s for an object in vain, it believes that bucket's 404s for a minute, so that a table with many missing files does not wait for each. A false 404 in that minute fails its row.

Two cures were considered and not built. Rows could wait without a thread, all at once, but `read_file` cannot. An object that was lately read could serve as a witness, but a bucket may deny some objects and not others.
