# Z821. A column that is empty in the sample is text
Status: fixed
Found by: the author, reading the code
Test: `UnchangedValuesTest.aColumnThatIsEmptyInTheSampleTakesTheTypeOfItsLaterValues`

Its later numbers and dates then compared as text. The skim for late keys now also looks for such a column's values, within the same budget. See [the decision](../../loading-once.md).
