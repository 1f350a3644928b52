# Z2754. A frozen coordinator puts an old export over a newer one, through a link
Status: fixed
Found by: an independent tester (a model), on others' leads
Test: `FileExportTest.behindALinkATakeoverStopsTheFrozenRunAndNoOtherWriter`

A successor deleted unfinished files by the link's name, while they lie under its target's. So the frozen run could still rename its file.

The attempt now records that file's name, and the successor renames it itself, or deletes it if another writer came first ([Z1466](Z1466-write-that-leaves-no-trace-is-repeated.md)). The tests need the new interface, so they were not seen to fail. The tester's script now passes. No tester had tried the fix when this was written.
