# Z273. After a spell of errors for long texts, their rows are let go one length for each probe
Status: fixed
Found by: an independent tester (a model), on the fix for Z241
Test: `GoodRowsTest.rowsOfManyLengthsAllGoOnOnceTheSpellIsOver`

An answer ends the wait only for texts up to its own length, and [Z241](Z241-waiting-rows-spend-the-budget.md)'s probes had the length of the shortest row, 30 s apart. The test's job had 995 of 1,000 rows after ten simulated minutes.

As soon as any row is let go, a probe as long as the longest follows, and the gaps start again from 2 s.
