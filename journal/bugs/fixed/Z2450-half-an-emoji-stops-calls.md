# Z2450. Half of an emoji's escape in a schema stops other sessions' calls
Status: fixed
Found by: an independent tester (a model), on stored answers, pools and deadlines
Test: `DoubtfulAnswersTest.halfOfASurrogatePairStopsNoCalls`

Wording the question threw on its owner, which closed a link that all statements share. Such a schema is now refused, and in `parameters` the half is sent as `?`. Any other exception while an ask is taken fails only its statement; no test reaches that.
