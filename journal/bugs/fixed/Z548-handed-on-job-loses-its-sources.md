# Z548. A handed-on job fails for good if it reads a temporary table, its owner's table in the past, or their view of a catalog
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `JobsAcrossChangesTest.aHandedOnJobStillReadsItsTemporaryTable`, `JobsAcrossChangesTest.aHandedOnJobStillReadsThePastOfItsOwnersTable`, `JobsAcrossChangesTest.aHandedOnJobStillReadsItsOwnersViewOfACatalog`

Ana submits a job, and while it runs an administrator runs `REASSIGN OWNED BY ana TO bo`. The job fails with 42501, and every `RESUME JOB` is refused, if it reads one of these. Each commits without the hand-over.

- Her temporary table, once she has disconnected: "permission denied for table". The table exists only in the job's snapshot, so the job cannot be submitted again either: its input is lost.
  `DroppedRelation.drop` records nothing for a temporary table, so `lastAccess` falls back to the snapshot's owner, which `Ownership.changeAll` cannot change.
- Her own table, now Bo's, `FOR SYSTEM_TIME AS OF now()`: "it was granted later". `StatementCatalog.asOf` tests `owns(entry.access())` on the snapshot's entry, not on `DroppedRelation.lastAccess`.
- Her own view over `pg_tables`, now Bo's: "view c belongs to ana". `StatementCatalog.enter` makes the same mistake.

The last two share their root with [Z546](Z546-refresh-names-a-dropped-owner.md): the owner is taken from the job's snapshot. The finder's causes point to `DroppedRelation.lastAccess` for those two, and name no fix for the first.
The tests cancel the job before the hand-over, and show the refused resume. The first passes if Ana is still connected, so its test ends her session.

**Fix.** `AS OF` and the trust in a view go by the submitter in the snapshot, and a temporary relation of theirs counts as the present holder's. See [What a job sees](../../what-a-job-sees.md).
