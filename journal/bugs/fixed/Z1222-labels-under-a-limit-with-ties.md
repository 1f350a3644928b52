# Z1222. Labels and ids under a `LIMIT` with ties come from different rows
Status: fixed
Found by: an independent tester (a model), on earlier testers' fixes
Test: `CollectedListsTest.labelsAndIdsUnderALimitWithTiesAreOfTheSameRows`

With labels and ids each collected from `(SELECT * FROM topics ORDER BY rank LIMIT 5)`, 5 to 11 of 19 answers had no id, and three of five runs paid for all rows.

A list that only a question reads is sorted by value, so `BreakListTies` saw no ties in it, and left the sort beneath it alone. [Z942](Z942-lists-over-numbered-rows-disagree.md) had mended that for windows only.

**Fix.** The sort under any `LIMIT` beneath a list breaks its ties by origin.
