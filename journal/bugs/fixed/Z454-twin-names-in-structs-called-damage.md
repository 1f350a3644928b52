# Z454. Twin names in a struct, or twin structs, make a Parquet file unreadable
Status: fixed
Found by: an independent tester (a model), on the fix of Z345
Test: `ExportsTest.structsWhoseNamesDifferOnlyInCaseAreNotCalledDamage`

A struct with the fields `a` and `A` of different types gave XX001, which means damage, and so did two structs `s` and `S`. The test got "is not a readable Parquet file".
[Z345](Z345-twin-names-called-damage.md)'s check looked only at the top level, and only after one of the two exceptions that the reader throws. It now follows either, and goes through every level, so these give 42701.
It runs only on files that have already failed, and costs nothing.
