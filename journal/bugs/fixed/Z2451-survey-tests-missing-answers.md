# Z2451. A job with a deadline fails on answers that it does not have yet
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DeadlinesTest.aConditionIsNotTestedOnAnswersThatHaveYetToCome`

A survey evaluated its last step's condition on the NULLs of calls that were set aside. It now leaves that condition out. That changes such a round's key, so a job that spans the upgrade waits for its old batches and then lists what is left.
