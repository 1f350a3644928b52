# Z6017. An upgraded model still confirms guessed texts
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `UpgradeTest.anOldModelKeepsItsUsersNewAnswersApart`

Any user of a model from before 0.6.0 can confirm a guess at a text that another user asked about. Set its `share_answers`.

**Cause.** The upgrade declares `'all'`, since the stored answers name no payer. New answers could be kept apart.

No fix has been tried.
