# Z1442. A learned search crawls over rows without a text

Status: fixed
Found by: an independent tester (a model), on the learned order
Test: `LearnedOrderTest.aSearchPassesOverLongRunsOfRowsWithoutAText`

Rounds grew with the texts asked about, but NULL rows used them up. So the whole pool was ranked again every few dozen rows. With one text in 1,000 of 776,624 rows, a search was not done in 40 s, where the plain order took 0.7 s.
Rows without a text now use up neither a round nor a turn of the oldest row.
