# G11. Budgets are passed several times over by a model that reasons beyond its cap
Status: open
Found by: an independent tester (a model), on real gateways' habits
Test: `LimitsInUseTest.aBudgetHoldsForAModelThatReasonsBeyondItsCap`

**How it showed.** Each reply reported 800 reasoning tokens that its cap did not bound. A statement spent 2.41 under `max_model_cost = 1`.

**Cause.** A request reserves its prompt and its cap, whatever earlier replies were billed.

**A fix would** reserve the largest excess that the model has shown, and send few requests under a budget until the first reply. None has been tried.
