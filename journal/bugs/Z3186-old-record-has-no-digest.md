# Z3186. A rewritten file is skipped if 0.4.0 recorded it without a digest
Status: open
Found by: a developer (a model), reviewing the fix of Z2001
Test: `LoadRecordTest.aRewrittenFileIsNoticedThoughItsRecordHasNoDigest`

[Z2001](Z2001-rewritten-large-file-is-skipped.md) added digests only to new records.

**What is mended.** Each load that records a file now also takes the missing digests of about 1 GB of its table's older files, if those are untouched (`LoadRecordTest.aLoadAddsTheDigestsThatItsRecordLacks`).
They are a list of their own in the segment, so they conflict with no other writer. No tester has tried that.

**What cannot be.** A file may be touched before it gets its digest. The record then has only its size, its time and a tag, and `chmod` leaves those just as such a rewrite does.
Taking both for a change would double rows under `reload`, and stop a sound schedule otherwise.
