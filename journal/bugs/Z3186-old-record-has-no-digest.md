# Z3186. A rewritten file is skipped if 0.4.0 recorded it without a digest
Status: open
Found by: a developer (a model), reviewing the fix of Z2001
Test: `LoadRecordTest.aRewrittenFileIsNoticedThoughItsRecordHasNoDigest`

[Z2001](Z2001-rewritten-large-file-is-skipped.md) added digests only to new records. An old one shows that the file's tag has moved, but `chmod` moves it too, so taking that for a change would double rows under `reload`.

No fix was tried. A load could add digests for old files that are still untouched.
