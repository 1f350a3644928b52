# Z344. `read_parquet` fails if one file's lists are all empty
Status: fixed
Found by: an independent tester (a model), on what programs write and read back
Test: `ExportsTest.listsThatAreAllEmptyTakeTheTypeOfTheOtherFiles`

pandas gives the elements no type when a day's `tags` are all empty. Beside a file of texts, that failed with 42804 as `integer[]` against `text[]`, since Parquet stores such elements as integers.
Only a whole column without a type was known to say nothing. Now such a list gives way to any file with a type, and outranks only a column of NULLs. It costs nothing.
