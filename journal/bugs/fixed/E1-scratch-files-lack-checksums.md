# E1. Scratch files have no checksums
Status: fixed
Found by: an independent tester (a model), on links and scratch files
Test: `ScratchFileTest`

One flipped bit in a worker's scratch file was returned, committed, or sent to the model, whose answer was then stored under the right text's key.

Spools and spill files both write through `ScratchFile`, so the checksum is there: each value is followed by a CRC-32C of its offset and its bytes. A
mismatch is XX001. Any failure of a scratch file in a task now counts as that node's, where only a full disk did, so the work moves to another.

It costs 4 bytes, one more write and one more read for each value.
