# Z327. VACUUM leaves erased values in a materialized view's old lists of pieces

Status: fixed
Found by: an independent tester (a model), on backups and erasure
Test: `VacuumTest.itErasesTheListsOfAViewsPiecesWithTheirFiles`

Each refresh stores a list of its pieces, with the least and the greatest value of each column of their files. A replaced list stayed for a day, so an
address outlasted the recipe for erasing a customer. The test found four lists where three should be.

`VACUUM view RETAIN` now deletes each replaced list that names a file of that view which is gone. So a list stays exactly as long as an open transaction or a job keeps
its files. Deleting the list at the next refresh was simpler, but a stopped refresh job would then start over in full, and buy its samples again.

It costs that statement one read of each replaced list, of any view.
