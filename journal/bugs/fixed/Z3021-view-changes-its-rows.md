# Z3021. A view of a JSON object changes its rows with the size of the file
Status: fixed
Found by: an independent tester (a model), on file readers
Test: `ViewColumnsTest.theRowsOfALargeObjectsArrayStayTheRowsWhenItShrinks`, `ViewColumnsTest.anObjectThatWasOneRowIsNotTakenApartWhenItGrows`, `ViewColumnsTest.anUpgradeRecordsWhichArrayHasAViewsRows`

A view counted 100,000 tickets, and then 1 once the export fell below 16 million characters. The reverse happened too. A view kept its files' columns, but each read chose anew what a row is.

**Fix.** A view keeps an `Interpretation`: the array that was found, or that there was none, and the whole names of cut columns. Reads go on from it as a load does from its feed. An object that outgrows a row fails with 54000.
An upgrade records it for older views from the files of that day, which cannot tell whether they had changed size before.

The first two tests were seen to fail first. No tester had tried the fix when this was written.
