# Z160. A short store outage makes the console show an error for a write that then commits
Status: fixed
Found by: an independent tester (a model), on connectors, logins and upgrades
Test: `ConsoleOutageTest.anErrorOfTheStoreIsNotTakenForARunsOwn`

Every call checked in the store that the password was unchanged. The page took that check's error for the statement's, stopped asking, and offered Run again. Before the fix the test got that error for a committed write.

Asking after a run, or stopping it, no longer reads the store. If the check fails before a run's start, that error becomes the run's outcome, so a delayed copy of the request cannot start it.
Answering 503 instead would have left Stop without effect during an outage. It costs this: after a change of password, a page can still see how its own run ended.
