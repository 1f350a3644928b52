# F8. With share_answers = 'user', a refresh by another user pays for the whole view again
Status: fixed
Found by: an independent tester (a model), reproducing a reviewer's suspicions
Test: `RenewedAnswersTest.aRefreshByAnotherUserPaysForNothingAgain`

`KeyMaker` hashed the name of whoever refreshed, also on the view's own shelf. An administrator's refresh, or a new owner's, found none of the view's answers:
`expected: 0L but was: 20L`.

Leaving the name out would lose the answers that views have. So a view records who first refreshed it, and every later refresh uses that name in its keys.
Another user's refresh then leaves the model's common shelf alone, where that name would give and take the first user's private answers.

Such a refresh pays for a new text even if its own user has asked about it. A view of an earlier release takes the name of its first refresh after the upgrade.
