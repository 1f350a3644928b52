# Z1445. A label that is always NULL grows a sample to a million rows

Status: fixed
Found by: an independent tester (a model), on estimates
Test: `EstimatesTest.aLabelThatIsAlwaysNullDoesNotMakeTheSampleGrow`

Groups with a NULL label did not count towards a sample's progress. If there were no others, the sample never had enough: a query of 19,999 rows asked about all of them. The largest such group now counts in that case.
