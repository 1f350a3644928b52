# Z6552. After the upgrade, a job that creates a view under a used name fails for good
Status: fixed
Found by: an independent tester (a model), on upgrades
Test: `OldEntriesTest.aViewsAnswersGoToNoNewViewButThatOfTheJobWhichBeganIt` and `jobsThatBeginViewsOfOneNameInTwoSchemasEachGetTheirOwnAnswers`

A job of 0.5.0 with 59 of its 60 answers failed with 40001, "another view of this name was created meanwhile". Z6553: of two jobs that create `apac.digest` and `emea.digest`, the second bought its 59 again.

**Cause.** The upgrade also runs on a job's bookmark. That has no jobs, so the name's answers were marked as taken there. And it compared names without their schemas.

**Fix.** Answers are taken only if a view of that catalog has them. Otherwise they are closed, which keeps them from new views just as well. A job's view is found by its full name. It cost nothing.
