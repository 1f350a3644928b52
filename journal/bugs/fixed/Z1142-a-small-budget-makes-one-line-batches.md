# Z1142. A small budget makes one-line batches
Status: fixed
Found by: the author of the feature (a model)
Test: `DeadlinesTest.aSmallBudgetMakesNoTinyBatches`

A batch was cut at an eighth of the budget, at its worst case. Under `max_model_cost = 0.002` a job had made 663 batches of one line after 150 s.

A budget now cuts no batch below 50 requests. One that then does not fit is bought live, with a notice.
