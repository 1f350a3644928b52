# Z822. One "n/a" makes a JSON column of numbers jsonb
Status: fixed
Found by: a run over variants of sample files
Test: `UnchangedValuesTest.aMarkForMissingAmongJsonNumbersNeedsAnOption`

The mark no longer votes. The column stays a number, and reading the mark names the option `null`, as in CSV.
