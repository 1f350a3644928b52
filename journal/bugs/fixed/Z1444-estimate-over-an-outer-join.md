# Z1444. An estimate about the optional side of an outer join fails with XX000

Status: fixed
Found by: an independent tester (a model), on estimates
Test: `EstimatesTest.eachGroupIsNearItsTrueValueAndWithinItsError`

Listing a join's drawn rows took each to have a part from every scan. Scans on an optional side are now left out of the list, since dropping their rows would also change the join's.
