# C8. A materialized view keeps another model's vectors, and cannot be reset
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `RenewedAnswersTest.aViewThatIsMadeAgainAfterAClearTakesNoOldAnswer`

A new view takes up the answers of an earlier one of its name. It did so even after `CLEAR MODEL CACHE`, so it held the old model's vectors while `ai_embed` gave the new one's.

`CLEAR MODEL CACHE` now sets those answers aside. Living views keep theirs, as promised, and so does a job that is making one, but a new view starts afresh. The error for vectors that do not
match says to make the view anew. Erasing the answers at once was rejected, since an open transaction may be about to commit a view that has them.

`ModelDefinitionsTest` showed that a view keeps its answers by making the view again after a clear, which is this very bug. It now adds an equal row and refreshes.
That change dropped the only view with a constant call. `aViewKeepsTheAnswerOfAConstantCallUntilItsModelIsDropped` has it again, and expects a request where the old case expected this bug.
