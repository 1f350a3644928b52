# B6. Binary COPY stores an array of another element type as garbage
Status: fixed
Found by: an independent tester (a model), on real drivers
Test: `BinaryFormatTest.anArrayOfAnotherElementTypeIsRefused`, `BinaryFormatTest.anArrayIsTakenIfItsElementsReadTheSame`

A binary `int[]` loaded into `real[]` gave `{1e-45,...}`. `BinaryFormat.readArray` skipped the element type in the array's header. It now refuses another type with 42804, in
`COPY` and in parameters. PostgreSQL refuses more: we still take one kind of text for another, and arrays that are empty or all NULL, since those were read rightly before.

**Cost.** Other pairs that happen to share a binary form, such as `timestamp[]` for `timestamptz[]`, are now refused, as in PostgreSQL.
