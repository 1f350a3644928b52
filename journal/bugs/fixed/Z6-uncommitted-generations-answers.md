# Z6. Answers bought under a definition that never committed stay in the store
Status: fixed
Found by: an independent tester (a model), on transactions
Test: `RenewedAnswersTest.aClearErasesTheAnswersThatItsCommitRetires`, `RenewedAnswersTest.answersOfAGenerationThatNeverCommittedCanBeErased`, `RenewedAnswersTest.aTransactionCannotCommitTheGenerationThatAClearHasErased`, `RenewedAnswersTest.aGenerationThatCommitsKeepsWhatItsTransactionBought`, `RenewedAnswersTest.itDoesSoWhileTheEarlierGenerationsAnswersAreStillOnTheirWay`

A `CLEAR MODEL CACHE` that committed after another one erased the generation that it had seen, and not the one that it replaced. It now chooses inside its commit
([K18](K18-interrupted-erasure.md)).

A transaction that created or cleared a model, called it, and then failed left answers under a generation that nothing named. The test found their files after a `CLEAR`.
Sweeping every shelf that nothing names was rejected, since one mistake would destroy paid answers. Instead such a transaction notes the shelf in a commit of its own
before it calls (`StagedGenerations`). Only noted shelves are erased: by a `CLEAR` or `DROP` of the model's name, or after a day.

The transaction may still be open then, and a retired shelf stores nothing more, so its commit fails with 40001. That and the one extra commit are the costs.
Answers that earlier releases left so stay until they expire.

The last case of the finder's script waits for the answer to reach the store after the other session's commit has erased it, and so stops at its own
assertion. The first test above waits before that commit, and replaces it.

**A failure of the fourth test was the test's own.** It took the first new folder in the store for the second generation's. Its first form, run 100 times at random phases of the upload, failed
that check 10 times. In each of those, the folder that it had seen was not the one that the committed generation left, and the query made no call afterwards, as in the other 90. So it had seen the first generation's late upload,
which is rightly erased. That test now waits for that upload. The fifth has the sequence with no wait and asserts no call, and passed 100 times of 100.
