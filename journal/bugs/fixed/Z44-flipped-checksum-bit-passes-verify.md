# Z44. A flipped bit in an answer's checksum passes `verify`, and the answer is gone without a warning
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `SegmentTest.aFlippedBitDoesNotPassAnAnswerOffAsAnotherKindOfRecord`

A record's kind is mixed into the lowest bits of its checksum, so flipping one made an answer a sound record of another kind, which was
passed over. A scan now names the kind that its range must hold, and takes any other for damage. The format is unchanged. The bare offsets
in a file of format 1 still have no checksum.
