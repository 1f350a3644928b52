# Z5300. Any user of a model can confirm a guessed text of a closed table
Status: fixed
Found by: an independent tester (a model), on the limits that the manual stated
Test: `AnswerSharingTest.byDefaultNobodyConfirmsAGuessAtAnothersText`, `AnswerScopeTest.eachScopeBuysEachTextOnce`

With only `USAGE` on a model, a user learned by `model_cache = 'only'` which of two guessed texts a closed table held. All users shared answers by default.

New models now keep each user's answers apart, and can name a role that shares: see [whose answers](../../whose-answers.md). That also closed two side doors of `share_answers = 'user'`.
