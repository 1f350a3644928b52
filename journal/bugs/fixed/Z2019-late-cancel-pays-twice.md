# Z2019. A late cancel of a batch has rows paid for twice
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `BatchSimulationTest.aCancelDoesNotWaitForAPollThatHangs`, `BatchSimulationTest.aCancelWhoseWorkerFreezesIsSoonSentByAnother`

This covers Z2020. A cancel waited for a poll that a frozen worker held, for its own worker to be found lost, and for its commit.

It no longer waits for a poll. One without a reply is sent again after 1, 2, 4 and 8 s, by another worker if there is one. Any try's success counts, so a slow provider is still heard. The provider's time now starts after the commit. The second test was an expected failure before.

If that time still runs out, as when the leader is lost under a deadline of seconds, the deadline wins and the job reports what it paid twice, as promised. No tester has tried this.
