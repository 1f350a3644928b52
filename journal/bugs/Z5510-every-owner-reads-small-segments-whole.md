# Z5510. Every new owner reads all of a small segment
Status: open
Found by: a run of `S3TrafficTest` on overloaded cores
Test: none that always fails. `S3TrafficTest.newOwnersEachReadTheirShareOfTheStoredAnswers` failed once

Three new owners read 3.2 MB of stored answers in 47 requests, where one read 1.2 MB, and the test allows twice that. On idle cores they read 1.6 MB. No answer is wrong or bought again.

**The likely cause,** from the code and those counts. A segment now pools a second of all owners' answers, and `SegmentReader` fetches one of up to 256 kB whole, to save a request.
A starved job buys few answers in a second, so its segments are that small, and each owner reads the others' shares too.

The test now runs with spare cores, which makes this rare and does not fix it. Reading only the wanted ranges would take two or three requests in place of one.
Either that trade is made, or the test is replaced by one whose segments do not depend on the machine's pace.
