# K18. An erasure that was interrupted can never be finished
Status: fixed
Found by: an independent tester (a model), reproducing what the documents admit
Test: `RenewedAnswersTest.anErasureThatWasInterruptedIsFinishedByTheNext`

`CLEAR MODEL CACHE` and `DROP MODEL` erase after their commit, and only the running statement knew what. If the store failed then, the answers stayed until they expired.

The commit now lists each retired shelf in `Erasures`. Every later erasure, and the keeper's clean-up, finishes what is listed. It costs one more commit.
