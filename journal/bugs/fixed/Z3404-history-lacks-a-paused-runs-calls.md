# Z3404. After a coordinator's pause, the history lacks some of a job's calls
Status: fixed
Found by: an independent tester (a model), on the record of promises under faults
Test: `RecordBookTest.aRunThatWasTakenForLostAddsTheCallsThatItsDraftLacked`

The successor saved the run's last draft, whose figures were seconds old. The woken coordinator then dropped its real record as saved.
The book now keeps an adopted draft's usage, and the real record is saved with the remainder, as it already was after a stand-in. The finder's script then summed rightly through four pauses. The test was seen to fail first.
