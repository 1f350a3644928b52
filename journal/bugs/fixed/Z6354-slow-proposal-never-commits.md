# Z6354. A transaction of inserts into 16 fed tables cannot commit through a follower
Status: fixed
Found by: an independent tester (a model), on commits through the leader
Test: `CommitSimulationTest.aFollowersCommitThatIsSlowToWorkOutGetsATurn`

With the store 100 ms away, it failed with 40001 after 108 s.

**Cause.** Its proposal carried one table after another over the feed's commits, which took longer than the leader waits. It then raced the leader, whose pauses are shorter still.

**Fix.** The tables are carried over side by side. And once a proposal has come too late, the leader waits six times as long for the next, while the follower answers pings and shows that it reaches the store.
A turn on the tables was rejected: any commit takes the log's next number, so it would not have helped a large `DROP SCHEMA`.

**Cost.** Others wait for such a commit, as they do for one on the leader, and about a second more for its first try. One that takes over 6 s to work out, or 72 round trips, still has to race.
