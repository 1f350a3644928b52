# Z3186. A rewritten file is skipped if 0.4.0 recorded it without a digest
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2001
Test: `LoadRecordTest.aRewrittenFileIsNoticedThoughItsRecordHasNoDigest`, `LoadRecordTest.oneLoadThatSkipsChangesSettlesFilesThatWereTouchedWithoutADigest`, `LoadRecordTest.aLoadAddsTheDigestsThatItsRecordLacks`

[Z2001](Z2001-rewritten-large-file-is-skipped.md) added digests only to new records. An older one has the file's size, its time and a tag, and `chmod` leaves those just as a rewrite does that keeps size and time. Both were taken for unchanged.

Each load that records a file now also takes the missing digests of about 1 GB of its table's older files, if those are untouched. They are a list of their own in the segment, so they conflict with no other writer.

A file that is touched before then fails the load with 55000, also under `reload`, which might double its rows. One run with `on_change => 'skip'` takes the digests of all such files as they are, even with no new file.
The first two tests were seen to fail first. A store of 0.4.0 with 1,001 files, after `chmod`, failed once and went on after such a run.

**Cost.** A `chmod`, or a copy that keeps times, now stops such a feed until someone has run it that way. That run reads the files.

The first test used to ask that `reload` load such a file again. No fix can do that without doubling a file that only got another mode, so it now asks for the error, and for the reload once the file has a new time.
