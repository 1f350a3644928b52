# Z234. A job deletes a row whose only change is in a column added after SUBMIT

Status: fixed
Found by: an independent tester (a model), on the fix of Z78
Test: `OvertakenJobsTest.aJobFailsRatherThanDropItsOwnChangeOrAnothers`

The job committed, in the test too, and the row with its new note was gone. [Z78](Z78-moved-job-reads-emptied-source.md)'s fix hashed only the columns that the job's text can name.
A deletion's hash now has all of them, with NULL in the first reading for those that were added.
