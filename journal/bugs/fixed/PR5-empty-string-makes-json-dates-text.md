# PR5. One empty string makes a JSON column of dates text
Status: fixed
Found by: an independent tester (a model), with files that other programs write
Test: `UnchangedValuesTest.anEmptyJsonStringAmongDatesIsNull`, `UnchangedValuesTest.anOddJsonStringAmongDatesNeedsAnOption`

An open ticket, with `"closed_at": ""`, compared as closed before any date. JSON strings now vote as CSV fields do. See [the decision](../../reading-files-unchanged.md).
