# U14. Parquet text that is not UTF-8 is stored as it is
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `ForeignIcebergTest.textThatIsNotUtf8IsRefused`, `ForeignIcebergTest.aReplacedZeroIsNotRuledOutByTheBoundsThatItHadBefore`

Latin-1 bytes in another program's string column were copied into a table, which clients then could not fetch. Each such value is now
checked, and fails with 22021 and the names of the column and file. Replacing the bytes would have lost the letters without a word.

A zero is still read as U+FFFD, which sorts higher, and the file's bounds then ruled such a row out. Distrusting only bounds that have a
zero is not enough, since the value may lie between two clean ones. For other programs' files, a comparison with a text that has U+FFFD now
prunes nothing, and `>` also keeps the ranges where a zero could follow a start of its text.

It costs a pass over foreign text, once for each dictionary, and a little pruning.
