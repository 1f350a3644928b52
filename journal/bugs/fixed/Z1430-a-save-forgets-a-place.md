# Z1430. A save just after a takeover forgets the job's place
Status: fixed
Found by: CI, in which the test of Z1180 failed once
Test: `ApplicantTest.aJobThatWasTakenOverStillHasItsPlaceWhileItAsksTheLeader`, `ResourceGroupsTest.aJobKeepsItsPlaceThroughATakeoverButNotThroughACancel`

A queued job ran to its end before the one that had been taken over went on. The cause was found by reading, and the failure was not reproduced on a cluster.

Whether a job had a place was read from its status text. A new run waits up to 100 ms for the leader, and a save in that time recorded it as queued. The two jobs then tied, and their ids decided.

The place is now a field of its own, which only `RESUME JOB` clears. Under `max_running`, it is saved, and the leader told, before the job starts work. That also closes the first limit of [Z1180](Z1180-taken-over-job-loses-its-place.md).
