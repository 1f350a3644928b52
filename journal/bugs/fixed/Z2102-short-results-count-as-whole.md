# Z2102. A batch with fewer results than it counts is taken as whole
Status: fixed
Found by: an independent tester (a model), on outside services and formats
Test: `BatchSimulationTest.spoiledRepliesLoseNoAnswerAndChangeNoBill`, `BatchSimulationTest.aMissingErrorFileCostsNoAnswer`, `BatchSimulationTest.linesThatNeverComeAreBilledAndReported`

This covers Z2151 and Z2103. An output file that was named 3 s late, a download that ended early, or a missing error file had up to all 400 rows bought again, outside the bill. Nothing compared the lines with `request_counts`, and one unreadable file discarded the other.

A collection now stores what it can read, and is repeated while replies are lacking. [The design](../../closing-a-batch.md) has the options and the cost. The test needs the new code, so it was not seen to fail.

An independent tester (a model) then tried short files, and the fix held.
