# Z1451. A long learned search of wide rows loses its saving, above all after a replay

Status: open
Found by: an independent tester (a model), on a worker's kill during a learned search
Test: `LearnedOrderTest.aLongSearchOfWideRowsStillSavesCallsAfterAReplay`

Of rows of 3 kB, one in 100 passes and has telling words. Finding 400 takes 14,000 to 27,000 calls. After a replay it takes 40,000, as in the plain order. The rows are right.
The likely cause is that rounds grow with the calls until they take a whole pool, which holds few such rows. Not counting replayed passes for the plain order changed nothing.
