# Z2455. Two models' vectors mix if the first reply named no model
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DoubtfulAnswersTest.theFirstReplyThatNamesAModelFixesWhoseVectorsTheyAre`

An empty name was recorded for good, and matched every other. The first reply that does name a model is now recorded under a second key. Filling in the first record would have overwritten its only copy.
