# Z3029. Behind a balancer, a coordinator's pause signs its console users out
Status: open
Found by: an independent tester (a model), on the console
Test: `ConsoleOutageTest.aPauseOfItsCoordinatorDoesNotEndASignIn`

After 5 s of one coordinator's pause, another answered its users with 401, at which the page forgets its token. Their sessions and transactions were still open when it woke.

`ConsoleApi.route` takes a coordinator that is missing from the membership for gone. It should answer 503 for a while. No fix has been tried.
