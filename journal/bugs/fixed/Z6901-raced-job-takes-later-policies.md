# Z6901. A job that meets another writer takes its target's later policies
Status: fixed
Found by: an independent tester (a model), on jobs and policies
Test: `RowPoliciesTest.aRacedJobKeepsThePoliciesOfItsSubmit`

A job's `DELETE` reached 20 rows under a policy. An administrator widened the user's access, and someone updated one row. The job then deleted all 40, of which 20 had been hidden at `SUBMIT`.

**Cause.** After a conflict, a job reads every relation as at `SUBMIT` but its target, whose entry holds the owner and the policies too. `Recheck` compares readings of one bound statement, so all had the new policy.

**Fix.** `JobSnapshots` shows the later target with the access that it had in the first snapshot. The newest catalog still decides whether the job may go on, so a narrower policy stops it as before. The test was seen to fail first.
