# Z102. A large COPY from Go's lib/pq fails when the store is a little slow
Status: fixed
Found by: an independent tester (a model), on the fixes for cancels and stored answers
Test: `InboxTest.aClientIsProbedBehindAPipelineAndNotInACopy`

The fix for [H17](H17-close-behind-a-pipeline.md) caused it, and no release has it. Its probe is a message that the protocol allows at any time, but lib/pq takes it for a broken connection during a COPY.
No probe is sent while a COPY's data waits. A notice would have served, but psql prints each one. So a client that closes after sending all of a COPY, with over 4 MB of it still waiting, is noticed
only when the reader gets there. A COPY makes no calls.
