# G9. An empty, unbilled 200 fails its row with no second try
Status: fixed
Found by: an independent tester (a model), on real gateways' habits
Test: `GoodRowsTest.aBlankReplyThatIsNotFinishedIsAskedForAgain`

A 200 with no content and no `finish_reason` was taken for a whole, empty answer, and failed its row. It is now a reply that was broken off, so the row is a suspect and is sent again.
A text that always gets one is convicted on the usual evidence. See [the shared design](C2-nulls-behind-a-cache.md).
