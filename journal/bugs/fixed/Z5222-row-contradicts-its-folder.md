# Z5222. A row that contradicts its folder is lost
Status: fixed
Found by: a reviewer (a model), on the design of the declared rules
Test: `FilteredLoadsTest.aRowThatContradictsTheFolderThatChoseItFailsTheLoad`

A file in `day=1` may repeat `day` in its rows. Under `WHERE day < 3` the folder let the file in, and a row with `day` 5 was then dropped by the same condition, for good.

The write now tests such rows again, and fails with 22P04 if one does not pass. It does not demand that the values be equal, since a folder's date often stands beside the rows' timestamps, and a row that passes is not lost.
