# What stored answers ask of the store

[A manifest](answers-without-listings.md) has since replaced the listings, and each owner's own uploads.

On [64 machines](night-on-many-machines.md), MinIO's cores were full, and thread dumps showed workers in uploads, manifests and checks for missing files. MinIO's cost goes by requests more than by bytes, so we counted them.

## A real cluster
8 workers and a coordinator ran `bench analysts --quota 6000 --rows 1000000 --analysts 100 --text-bytes 200` on MinIO, behind a counting proxy. These are requests a second over 60 s of the job, one run each.

| request | at 771d52c7 | after |
|---|---|---|
| Uploads of answers | 7.6 | 7.8 |
| Deletes of those, once they are merged | 7.7 | 0.4 |
| Checks for an erasure's marker | 1.6 | 1.6 |
| Writes of the job's outcomes | 0.5 | 0.7 |
| Look-ups of new texts; an idle worker's answers | 0 | not counted |
| For comparison: writes of the audit | 8.8 | 9.0 |
| For comparison: reads of the catalog | 33 | 33 |

No series of segments ended in that minute, so it shows no manifests.

## 80 workers
80 answer stores ran in one process for 260 s, on a store in memory that took 100 ms for each request. A series had 256 kB and ended every 25 s, several times as often as in a night. So this overstates the manifests' share.

| requests a second | at 771d52c7 | after | by |
|---|---|---|---|
| Asking about single files that the manifest names | 122 | 0 | Comparing it with listings |
| Reading, writing and deleting manifests, and listing their folder | 107 | 13 | One writer with a group commit, and no repeated checks |
| Deletes of segments | 63 | 7 | One request for a series' parts |
| Uploads | 67 | 72 | They no longer wait for deletes |
| Checks for the marker | 16 | 15 | |
| Other compaction | 9 | 10 | |
| All | 383 | 117 | |

In the 35 s after the last answer, the old code sent 22,000 more requests, and the new 367. Both stored all 832,000 answers. A bulk delete still costs the store some work for each key, which was not measured.

## What is left
The aim was a tenth, and it was missed. The floor is one upload a second for each busy worker and model, because the loss of two workers may cost only [their last second](../docs/operate/storage.md#stored-answers). None of these was built:

| option | why not |
|---|---|
| Upload every 3 s | It weakens that promise |
| A few workers upload for all | It keeps the promise, and is the way to a tenth. But a segment would hold many owners' shards, so loads, claims and compaction must change |
| One write of the audit at a time, and not four | Those writes already share a group commit, so a slow store gets few. One stalled write would hold up every read and login of its coordinator |
