# Z1146. `waiting_for` is empty while the flex tier is full
Status: fixed
Found by: the author of the feature (a model)
Test: `DeadlinesTest.aJobSaysThatItWaitsForTheFlexTier`

A job could back off for hours with no reason shown. It now names the gateway and the tier. The route stays in use, or nothing would try the tier again.
