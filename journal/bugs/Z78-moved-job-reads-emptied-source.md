# Z78. One other write makes a job empty its target, or skip its day

Status: open
Found by: an independent tester (a model), on the fix of J1
Test: `RebindingTest.aJobThatDeletesDoesNotGoOnWithASourceThatIsNoLongerItsOwn`, `RebindingTest.aJobWhoseSourceWasEmptiedByADeleteDoesNotEmptyItsTarget`

This is the price of [J1](J1-job-reads-two-snapshots.md)'s decision. A job that loses a race reads its sources' later rows and a
later `now()`. A sync whose staging table had been truncated for the next load emptied its target, and a job over `current_date`
that ran past midnight changed no row.

Fixed: a table now counts its truncations. A source that was truncated or made anew is read as at `SUBMIT`. A job that can delete
rows fails with 40001 instead, since the old rows would delete what was added to the target along with the new.

Open: a source emptied by `DELETE` cannot be told from J1's erasure of rows from both tables, which must be followed. Keeping the
old `now()` is F3. `WAIT FOR JOB`
now says that the job moved, and to which time.
