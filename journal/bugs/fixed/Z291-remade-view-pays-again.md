# Z291. An owner who makes a view again pays for every row, if another user first made it
Status: fixed
Found by: an independent tester (a model), on the fixes of views and stored answers
Test: `RenewedAnswersTest.aViewThatWasHandedOverIsMadeAgainOnlyFromItsMakersOwnAnswers`

The fix of [F8](F8-refresh-by-another-user.md) caused this, under `share_answers = 'user'`. The owner's refreshes kept their answers under the first user's
name, and that name went with the dropped view while its answers stayed. The test got `expected: 0L but was: 21L`.

The record of the answers now notes who refreshed under which name, and a new view of such a user takes that name. Giving the name to whoever
makes the next view would have shown a stranger which texts the first user had asked about.

**Superseded in 0.6.0.** That record is gone. A remade view [inherits nothing from a dropped one](../../one-key-for-random-answers.md#a-generation-belongs-to-one-view), so this bill is now the documented one.
