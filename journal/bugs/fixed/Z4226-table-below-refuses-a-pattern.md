# Z4226. A Delta table anywhere below a pattern refuses it
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `FilePathsTest.aTableRefusesOnlyThePatternsThatMatchItsFiles`

`/data/*.csv` failed with 0A000 because of `/data/tables/t/_delta_log/`, as any log in the listing counted. 0.4.0 does the same.

A log now counts only if a file that matches lies below its folder. The test was seen to fail first. It cost nothing.
