# Z5510. Every new owner reads all of a small segment
Status: fixed
Found by: runs of `S3TrafficTest` on overloaded cores
Test: `SegmentTest.newOwnersTogetherReadLessThanTwiceTheAnswersHoweverThoseAreCut`, `StoreRequestsTest.aWorkerThatStartsMergesNothingUntilAnswersAreAddedAgain`

Three new owners read 2.8 and 3.2 MB of stored answers, where one read 1.1 and 1.2 MB. No answer was wrong or bought again.

**Cause.** A segment pools a second of all owners' answers, so a slow job's are small. Each owner fetched one of up to 256 kB whole, once to index it and again for its answers.
A log of the reads showed exactly that with `--quota 1001`, on which three owners read 5.1 MB.

**Fix.** [An owner reads the directory and then its own answers](../../new-owners.md#small-segments), once. Three owners and one now both read 0.9 MB.
