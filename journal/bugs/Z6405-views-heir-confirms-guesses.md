# Z6405. A view's new owner can confirm guessed texts
Status: open
Found by: an independent tester (a model), with a script of its own
Test: `RenewedAnswersTest.aViewsNewOwnerConfirmsNoGuessAtTextsThatAreClosedToThem`

A materialized view's new owner can confirm guesses at the texts that its earlier owner asked about. Let them create a view of their own instead.

**Cause.** `OR REPLACE` keeps the view's answers and its asker for any new query.

No fix has been tried.
