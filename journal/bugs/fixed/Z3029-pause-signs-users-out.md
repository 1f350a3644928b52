# Z3029. Behind a balancer, a coordinator's pause signs its console users out
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ConsoleOutageTest.aPauseOfItsCoordinatorDoesNotEndASignIn`

After 5 s of one coordinator's pause, another answered its users with 401, at which the page forgets its token. `ConsoleApi.route` took a coordinator that was missing from the membership for gone.

**Fix.** For ten minutes it still passes calls on to the last address, and answers 503 unless that process is proved to have ended. **Cost:** after the loss of a coordinator's machine, its users see "not answering" for that long, unless they sign out. The tests were seen to fail first. No tester has tried the fix.
