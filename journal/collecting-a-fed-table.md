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
