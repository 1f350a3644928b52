# Z408. A folder of another engine gives a renamed table's rows for those of its successor

Status: fixed
Found by: a lead of an independent tester (a model), on other engines' tables
Test: `RecreatedTableTest.aRenamedTableThatGoesOnWritingIsNotTakenForItsSuccessor`

PyIceberg renamed a table, made another under the old name, and so in the same folder, and then wrote to the renamed one. `read_iceberg` of the folder gave the renamed table's
four rows and no error. The test got no refusal.

Two tables in a folder were refused only if the one with the lower numbers had written last. They are now refused, with 22023, if it has written at all since the other was
made. A table that was dropped and made again still reads as before, and no more files are read. If the successor has the higher numbers and the renamed table's late writes are not
among the sampled files, the successor is read, which is right.
