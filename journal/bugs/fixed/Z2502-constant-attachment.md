# Z2502. A refresh misses an edited attachment whose path is a constant
Status: fixed
Found by: an independent tester (a model), on connectors
Test: `AttachmentsTest.aRefreshSeesAChangedFileWhosePathIsAConstant`

After the file was edited, three of four rows kept answers about the old one. `attached_file` of constants was folded to a `bytea`,
so the plan no longer showed that it read a file, and its pieces were kept. `EXPLAIN` showed the start of the location's URL in that constant too.

`ConstantFolder` now leaves the call alone. Declaring it volatile would have done that too, but would have stopped its calls from being shared or paced.

An independent tester (a model) then tried a few statements, and found no fault.
