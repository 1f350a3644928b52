# Z6005. A second array or sheet of a file that was recorded before 0.6.0 loads nothing
Status: fixed
Found by: a reviewer (a model), from the remainder of [Z5221](Z5221-second-array-loads-nothing.md)
Test: `LoadRecordTest.aFileOfAnEarlierReleaseIsSkippedOnlyIfItsArrayIsKnown`, `LoadRecordTest.theNameOfAnEarlierReleasesFeedTellsItsSheet`

Records from before 0.6.0 do not say which array or sheet of a file was read, and such a file was taken to match any call.

Those releases did keep a feed for each pattern, with its array, and from 0.5.0 its sheet. If all of a table's feeds of that format agree, their part is compared with the call's. Otherwise a call with `records` or `sheet` fails with 55000 until `former_part` declares what was loaded.

Taking `on_change => 'skip'` for that declaration was rejected: a statement that always has it would still lose its second array in silence. `former_part` names a part, so it also stops a copy of the statement that asks for another.
The cost is one more option, which such a load needs for as long as its path matches the old files.
