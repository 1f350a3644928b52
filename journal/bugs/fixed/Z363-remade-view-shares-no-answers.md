# Z363. A view that its owner makes anew does not share answers with her queries, if another user once made a view of that name

Status: fixed
Found by: an independent tester (a model), on the fix of Z291
Test: `RenewedAnswersTest.aViewThatWasHandedOverAndIsMadeAgainWithAnotherPromptSharesItsOwnersAnswers`, `RenewedAnswersTest.aViewThatWasHandedOverAndIsMadeAgainWithTheSamePromptSharesItsOwnersAnswers`

The fix of [Z291](Z291-remade-view-pays-again.md) caused it, under `share_answers = 'user'`. To find the dropped view's answers, the new one keeps the first user's
name in its keys, whatever it asks. A statement has one such name, so the view neither copies its owner's answers nor gives her any.
The tests get `expected: 0L but was: 20L` with another prompt, and `1L` for one new row with the same prompt.

One fix was tried and undone (5690ac81). It recorded a hash of each prompt that was asked under a borrowed name: the model, the function and the constant
words of the arguments. A new view took the name only if it had one of those prompts. That cured a view with other prompts, but not one that kept an old
prompt, which a developer (a model) found while writing it. And equal texts can come from prompts with different hashes, so such a view paid for all its rows again:
see [Z491](Z491-remade-view-with-same-texts-pays-again.md). A query's wording does not tell which texts it will ask about.

Looking each text up under two keys was not tried.

**Fix.** A new view [inherits nothing from a dropped one](../../one-key-for-random-answers.md#a-generation-belongs-to-one-view), so it has its own maker's name in its keys. It pays for what only the first user had asked.
