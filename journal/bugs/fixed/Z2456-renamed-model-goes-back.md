# Z2456. A running job goes back to a gateway that its model has left
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DoubtfulAnswersTest.aRenamedModelsJobDoesNotGoBackToAGatewayThatItHasLeft`

After a change of `name`, a job fell back on the routes that it began with, and sent 2,063 rows there. The model now keeps its pool from before each of its last three changes of name, and the job follows that. A memory in each worker was dropped, since a new worker would lack it.
