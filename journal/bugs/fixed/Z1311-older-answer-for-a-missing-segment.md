# Z1311. An older answer stands in for a replacement in a missing segment
Status: fixed
Found by: a developer (a model), on fixing Z1310
Test: `AnswerStoreTest.anOlderAnswerDoesNotStandInForAReplacementInAMissingSegment`

Look-ups checked only runs against the manifest. If a segment of replacements was lost in the half hour before it was compacted, rows got the answers that it had replaced. That broke promise 9.

A load now treats such a segment as one that cannot be read: older answers in its shards fail their statement with its name, until it is back. A missing segment that replaced nothing can give no other row, so it is logged and its answers are bought again.

**Limit.** A segment enters the manifest when its series ends, within ten minutes. Until then its writer answers from its own disk. If the writer and its disk are lost in that time, nothing records that the file existed until a compaction, which waits for the model to be used.
Entering every upload was rejected: 80 workers would race for one manifest each second.
