# Z3145. Some swapped answers stay stored after a check of packs fails
Status: open
Found by: a reviewer (a model), on the records of fixes
Test: `PackCheckTest.everyAnswerOfAFailedCheckIsTakenBack`

The fix of [Z2011](Z2011-swapped-answers-stay-stored.md) takes back what a worker remembers: its latest 20,000 packed answers since it started. Older ones stay, as do a batch's, and those of a view's other refreshes ([Z3322](Z3322-failed-check-erases-a-views-answers.md)). The test shows the bound.

A fix would store each answer with its check, and each verdict too. It was not tried.
