# S4. A query hangs after a cut between two workers has healed
Status: fixed
Found by: an independent tester (a model), on the control plane
Test: `ExchangesTest.aCutFailsTheReaderAsWellAsTheSender`

After a cut of 20 s, a join with a slow client stopped for good. The reader's kernel had dropped the connection, and the reset was lost in the cut.
Only a sender failed for a closed link, and this one had a full window, wrote nothing, and never found out.

Now a closed link also fails each task that reads an unfinished stream from it. The statement is replayed, or gets 40001.
