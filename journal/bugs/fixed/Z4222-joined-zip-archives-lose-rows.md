# Z4222. Zip archives that were joined give only the rows of one
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.joinedArchivesAreRefused`, `WorkbooksTest.joinedWorkbooksAreRefused`

`cat a.zip b.zip` gave the rows of the first, if both had as many entries: the reader compared only that count with the input's last record. 0.4.0 does the same.

`ZipEnd` now also checks that the last record's offsets count from the start of the input, and that no entry follows it. Otherwise the read fails with 58030. Workbooks pass through the same check.

The cost is that such a file is refused and not read, and that an archive whose end gives too low an offset counts as damaged.
