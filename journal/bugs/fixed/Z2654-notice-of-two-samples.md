# Z2654. A notice says that all rows were used, of a sample
Status: fixed
Found by: an independent tester (a model), on estimates and indexes
Test: `EstimatesTest.theNoticeTellsOfTheSmallerOfTwoSamples`

With two estimates, the notice went by the larger sample. If that held every row, it said so, though the other estimate was not exact.
It now tells of the smaller sample in that case.

No tester has tried to break the fix yet.
