# Z3602. Reasoning far longer than any before it passes a budget
Status: open
Found by: a developer (a model), on fixing G11
Test: `LimitsInUseTest.aBudgetHoldsIfTheFirstRepliesReasonAtGreatLength`

This is what remains of [G11](fixed/G11-reasoning-passes-budgets.md). Requests reserve by earlier replies, so the first ones, or those open when a model starts to reason far longer, can be billed more than is left.

**Why no system can do better.** Such a model ignores the only bound that a request can state, and tells its usage only once it is billed. One request can cost more than the whole budget, as in the test, and looks like any other until then. Only sending nothing would be safe.
An option for the model's own ceiling would help users who know it, but not the default.
