# Z6559. The manual's remedy for a run that is cut off leaves the model's calls failing
Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `RunsTest.aRemovedFileThatIsCopiedBackGoesOnlyOnceARunHasItsAnswers`, `DamageTest.aMissingRunFailsCallsUntilItIsRestoredOrTheCacheIsCleared`

The manual said to delete such a run. The manifest still named it, so calls failed with 58P01, and that error offered only to give up all the model's answers.

**Fix.** A missing run must fail, since a deletion on purpose looks like a loss. The error and the manual now give the step that declares it meant: delete the folder's manifests. Only that run's answers are then lost. It cost nothing.
