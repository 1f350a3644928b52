# Z1542. A codebook that is learned during an erasure keeps the erased rows for a day
Status: fixed
Found by: an independent tester (a model), on the vector index
Test: `DerivedFilesTest.aCodebookThatWasBeingLearnedDuringAnErasureIsLearnedAgainAtOnce`

`VACUUM ... RETAIN` replaced only a codebook that was committed. One that `CREATE INDEX` or upkeep was learning from an older snapshot came afterwards, with centroids made from the deleted rows.
It stayed for 24 hours, though the warning said that earlier versions go at the first collection after that transaction.

Upkeep now goes by the table's horizon, and not by the file's age. It replaces a codebook whose sample has lost a file once the version that it was learned from is given up.
The price is at most one more rebuild for each `VACUUM ... RETAIN`, when a sampled file is next replaced.
