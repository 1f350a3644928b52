# Z6000. A view that is restored from a backup of 0.3.0 replaces its random answers
Status: fixed
Found by: an independent tester (a model), reading the release notes
Test: `LateFormat2UpgradeTest.aRestoredViewFromBeforeFormat3TakesItsRandomAnswersFromItsRows`

It shares its cause and its fix with [Z6001](Z6001-old-views-lose-random-answers.md).
