# Collecting a table that is fed all day

**Problem.** A sweep read every version of the last day, one request after another: its log entry, its metadata, its manifest list and its new manifests.
On S3 that took 0.13 s a commit, so 14,000 commits a day outlasted the 30 minutes between sweeps.

| Option | Judgement |
|---|---|
| Each commit lists the files that it frees, and the sweep deletes from that queue | The first plan. But a freed file can come back: a lost race returns to older manifests, and a write can take a merge back. Files of failed writes are in no commit, so the listing and the old sweep would stay beside it |
| **Each commit records the age of the oldest file that it brings in** | One number in the table's entry. The sweep stays the only thing that deletes |

Only the second was built. A file is deleted only if its name has a version under the horizon. So the sweep reads the version at the horizon, the newest, and those few whose writers began before the horizon.
An entry without the number, as from an earlier release or a restore, is read as before. Log entries are read once, 32 at a time, and files are deleted 32 at a time.

By itself, after 150 commits on MinIO 30 ms away, this took the first collection from 9.5 s to 3.4 s, and the second from 4.2 s to 1.9 s (`bench feed`, one run each).

## A record of what was freed

That still read each log entry of the day, in every sweep. Now a sweep stores the versions that the commits since the last sweep replaced (`FreedVersions`), and later sweeps on any coordinator read that one object instead.
The commits could have written it, but that is a request more for each, and the log already has the facts. A cache in memory would be lost at each restart. If a record is lost or damaged, the log is read as before.

After 20,000 commits, the first collection took 7.7 s and the second, with the record, 4.8 s. On the same rows loaded at once they took 2.2 s and 1.9 s (one run each, on an overloaded machine).

**What still grows.** A sweep lists every file, a thousand to a request, since only that finds the files of failed writes. We take that to be why the second collection misses its target of twice the time. Deleting by the record alone, with a listing once a day, was not built.

## A million commits

A feed of ten commits a second leaves 864,000 entries and over three million files a day. The sweep held every key, and every freed version of the day, in memory. It deleted one object with each request, and every coordinator swept the same files.

| Change | What it gains by itself |
|---|---|
| Listings are streamed into the deletion (`Deletions`) | Memory no longer grows with the keys |
| Records of freed versions have at most 10,000 commits, and are read one at a time | Nor with the commits. What remains is the set of files that are needed |
| Deletes go 250 to a request, eight requests at once | 24,801 deletes became 102 requests |
| Entries under the horizon are read only if a folder lacks the store's mark | A backlog that has all expired costs no read for each entry. They had been read only to find such folders |
| Only the leader sweeps | A third of the listings, with three coordinators |

S3 takes 1,000 keys in a request. We send 250, since a store that deletes slowly would let eight full requests time out, and then never make progress. A directory still deletes 128 files after each check that it has not been restored in place.

`CollectionBench` makes real entries of the log and four empty files for each commit. Each figure is one run with a heap of 128 MB, on eight cores that other work had overloaded, with the store in memory. Trust the counts more than the times.

| | MinIO, 5,000 commits, before | After | A directory, 1,000,000 commits |
|---|---|---|---|
| All retained: the first sweep | 5.2 s, 5,047 GETs | 9.1 s, 5,047 GETs | 122 s |
| All retained: the next | 1.6 s, 41 GETs | 1.3 s, 41 GETs | 125 s |
| All expired: the files | 7.9 s, 20,001 DELETEs | 2.3 s, 81 | 156 s |
| All expired: the log, one sweep later | 1.3 s, 4,800 DELETEs | 0.5 s, 21 | 32 s |

**What stands in the way.** A retained entry is still read once, by the first sweep after it. And each sweep still lists every file, which is why the second sweep of the million is no faster than the first: most samples of its thread were in the listing and in matching names.
On S3 that is 4,000 pages, one after another. File names start with their version, but not padded, so a listing cannot stop at the horizon. A million commits were not run on S3 or MinIO.
