# Z4223. An empty bzip2 file or zip archive is read as text
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `JoinedFilesTest.anEmptyPartIsPassedOverHoweverItIsPacked`

One such part failed a whole folder with 22P04, or counted as a row under `encoding`. 0.4.0 does the same.

Both were known by the mark of their first block or entry, which an empty one lacks. `Unpacking` now knows the marks of their ends too. The test was seen to fail first. It cost nothing.
