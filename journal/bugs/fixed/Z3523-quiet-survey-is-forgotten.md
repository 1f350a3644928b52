# Z3523. A worker forgets a survey after a quiet hour
Status: fixed
Found by: an independent tester (a model), by reading
Test: `BatchFilesTest.aQuietSurveyIsKeptForAsLongAsItRuns`

A survey that listed nothing at a worker for an hour, as behind an earlier call's outage, lost that worker's list in silence. Its rows were bought live, so they stayed right. The hour now counts only while none of the survey's statements is open there. The test needs the new code. No tester has tried this.
