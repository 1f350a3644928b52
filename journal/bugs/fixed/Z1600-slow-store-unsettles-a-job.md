# Z1600. A slow store makes a finished job start over or move, with no reason shown
Status: fixed
Found by: a working night on 64 machines
Test: `SlowCommitTest.aJobSaysThatItWaitsForItsCommit`, `SlowCommitTest.aCommitInDoubtIsMadeAgainOnlyIfItDidNotLand`, `TakeoversTest.aStoreThatIsSlowForTheLeaderTooExcusesOnlyALiveHolder`

A job that waited for its commit had no `waiting_for`, and started over from its pieces when the commit gave up after 60 s. The leader also took it from a live holder, for which one quick read of its own was enough.

**Fix.** A commit shows as a wait after 2 s. After a failure, the job reads the catalog, which settles any doubt, and repeats only the commit. A live holder's 5 s begin again whenever the leader's own reads are slow.
