# Z5302. A comparison that spares a view's error tells the hidden row's values
Status: fixed
Found by: a developer (a model), while fixing [Z5301](Z5301-error-quotes-a-hidden-row.md)
Test: `HiddenRowsTest.anErrorTellsNothingOfAHiddenRow`

If a hidden row failed a view's condition, `WHERE pay = 200` failed only when that was the row's pay, since the comparison ran first. So the error told the row's values without any message.

`SealViews` then kept the reader's comparisons out of a view whose conditions cast a text, divide or look something up. The test then showed that a join's keys still reached the scan while the query ran, so the seal is now a node of the physical plan too. Other errors were left to [Z5306](Z5306-unlisted-error-tells-a-hidden-value.md).
