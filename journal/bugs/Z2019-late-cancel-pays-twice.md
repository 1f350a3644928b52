# Z2019. A late cancel of a batch has rows paid for twice
Status: open
Found by: a reviewer (a model), on what the project admits
Test: `BatchSimulationTest.aCancelDoesNotWaitForAPollThatHangs`, `BatchSimulationTest.aCancelWhoseWorkerFreezesIsSoonSentByAnother`

This covers Z2020. **Fixed in part:** a cancel waited for a poll that a frozen worker held, and no longer does.

**Open:** it still waits for a commit, and for its own worker to be found lost. A deadline of 3 s leaves all that 0.3 s. Sending it again after a fixed time was dropped unbuilt, since a slow provider's reply would never be heard.
