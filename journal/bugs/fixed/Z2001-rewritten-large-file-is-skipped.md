# Z2001. A load skips a large file that was rewritten with the same size and time
Status: fixed
Found by: an independent reviewer (a model), on what the journal admits
Test: `LoadRecordTest.aLargeFileHasChangedOnlyIfItsContentHas`

A load of over 64 MB or 1,000 local files took no digests, so size and time decided.

Every load now takes them, at [the cost of one more read](../../later-loads.md#digests). Files that 0.4.0 recorded without one are still judged by size and time, since nothing else is known of them. Its test was seen to fail first, and the tester's script now passes. No tester had tried the fix when this was written.

Fixed later: [Z3186](Z3186-old-record-has-no-digest.md). A rewritten file is skipped if 0.4.0 recorded it without a digest.
