# U12. A pattern gets round the refusal of Delta and Hudi tables
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `FilePathsTest.noPatternGetsRoundTheRefusalOfADeltaTable`

`t/day=*/*.parquet` read a Delta table's replaced files too, because the table's log was looked for only among the keys that start as the
pattern does. It is now also looked for in the pattern's folder, and above each folder that is named like a partition. It costs two more
listings for each such folder. One file that is named in full is still read.
