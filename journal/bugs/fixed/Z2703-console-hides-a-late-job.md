# Z2703. The console hides that a job was late
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleTest.aLateJobSaysSoAndACancelAfterItsEndIsTooLate`

A job that missed its deadline was only a green "committed". The page now says so under its state. What may have been paid twice is still told only by `WAIT FOR JOB`, and the missing bills are Z1150. Its test was not seen to fail before the fix. No tester has tried the fix yet.
