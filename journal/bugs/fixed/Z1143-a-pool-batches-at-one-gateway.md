# Z1143. A pool sends batches only to its cheapest gateway
Status: fixed
Found by: the author of the feature (a model)
Test: `DeadlinesTest.batchesGoToADearerGatewayWhenTheCheapestCannotTakeThem`

If that one was down or its queue was full, the job waited until its cut-off, and then paid the live price.

Each try now chooses its gateway. A request keeps the wording that was learned on the cheapest, with the model's name replaced, since wording it afresh would forget the model's dialect.
So a batch cannot move between OpenAI's API and Anthropic's. Nor does one move that a provider has taken.
