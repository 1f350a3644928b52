# D7. VACUUM ... RETAIN erases the history of the table that took the name
Status: fixed
Found by: an independent tester (a model), on storage and transactions
Test: `VacuumTest.itErasesThePastOfTheTableThatHadTheNameWhenItRan`

The erasure runs after the commit, and looked its table up by name again. A transaction that vacuumed a table and then swapped names erased the other table's past.

`Tables.vacuum` now takes the table that the statement found, and goes by its folder.
