# F8. With share_answers = 'user', a refresh by another user pays for the whole view again
Status: open
Found by: an independent tester (a model), reproducing a reviewer's suspicions
Test: `RenewedAnswersTest.aRefreshByAnotherUserPaysForNothingAgain`

`KeyMaker` hashes the name of whoever refreshes, also on the view's own shelf. An administrator's refresh, or a new owner's, finds none of the view's answers.

No fix was tried. Leaving the name out would lose the answers that views have. A view must record the name in its keys, and skip the common shelf when another user refreshes.
