# Z2700. An analyst sees everyone's spend
Status: fixed
Found by: an independent tester (a model), on the console
Test: `ResourceGroupsTest.aMemberSeesOnlyTheFiguresThatALimitMakesTheirConcern`

Everyone starts in the group `default`, so its row was the whole cluster's bill. A member now sees the cost only under a monthly limit, the counts only under `max_running`, and never others' calls or processor time. Its test was not seen to fail before the fix. No tester has tried the fix yet.
