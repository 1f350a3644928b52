# Z2011. Swapped answers stay stored after the checks find them
Status: fixed
Found by: a reviewer (a model), on what the project admits
Test: `DoubtfulAnswersTest.answersOfPacksThatLaterFailTheirCheckAreNotUsedAgain`

A failed check only changed later packs. A worker now remembers its latest 20,000 packed answers for each model, and replaces those of a failed check by empty ones, which nobody uses. Sound ones among them are bought again.

Rows that the running statement already has keep their answers, as do those of a worker that restarted. That one row can sway another in a pack is why `pack_rows` is opt-in.

An independent tester (a model) then tried the fix, and found [Z3322](Z3322-failed-check-erases-a-views-answers.md). What it did not take back was fixed later, as [Z3145](Z3145-some-swapped-answers-stay-stored.md).
