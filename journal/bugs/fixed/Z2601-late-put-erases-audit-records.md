# Z2601. One late PUT erases the audit records of later reads
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit
Test: `AuditLogTest.noWriteOfKeptRecordsUsesAnEarlierOnesKey`

A PUT to `audit/` was held until its retry had succeeded, and released after eight more reads. After a kill, none of the eight had a record.

**Cause.** A coordinator overwrote a few files again and again.

**Fix.** Each write makes a new file, with only the records that waited for it. A file is deleted once all of them are saved. The test was seen to fail first.

`If-Match` was rejected, since MinIO accepts it on a missing key, and may lose a key that is being overwritten. Carrying unsaved records on to the next file, and deleting the old one at once, would keep the files few.
But it doubles the requests, and a reader could then miss a record that moves between its listing and its read.

**Cost.** [The audit's design](../../audit-trail.md) had rejected this. The folder holds up to 10 s of writes, about 500 files at 50 reads a second, and a versioned bucket gets a delete marker for each. They are deleted in batches, and read 32 at a time.

The tester's script waited for the deletion of one reused key, which no longer happens. Its replacement holds a PUT of any key, and waits for a batch of deletes. A second reader (a model) accepted that, once the batch had to name `audit/`.
