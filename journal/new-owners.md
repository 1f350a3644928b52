# What a new owner reads

An owner that starts cold, or takes a lost one's shards, has nothing on its disk. This entry has what it then asks of the store, for the newest answers and for the 1.2 billion of thirty nights.

## Small segments

With `bench store-requests --sizes 3 --rows 80000 --quota 1001`, the job's answers lay in nine segments of about 100 kB. Each of three new owners read each of them whole, twice: 5.1 MB for 0.8 MB of files ([Z5510](bugs/fixed/Z5510-every-owner-reads-small-segments-whole.md)).

| option | result |
|---|---|
| Read only ranges, as for a large segment | Not built. It takes four requests where there were two, and the directory of 10 kB twice. By count, that directory alone is more than the answers of a slow job |
| Fetch small files through one home | Not built. It is the only way for requests not to grow with owners. But a look-up would depend on a third worker, and a late home brings the duplicates back, on exactly the overloaded machines that showed this |
| **Read the directory, and then one's own answers in place of their fingerprints** | Two requests, or one if three quarters of the shards are one's own. The look-ups then read nothing |

Two more costs depended on the job's pace, and went with it:

- A pooled segment's directory had all 1,024 shards. It now has only those with answers, 10 bytes each, and its name tells a reader how many.
- A cluster that started with eight segments or more merged them at once, and so read them again while its owners did. Merges now wait for the first new answer, unless the segments are over 32 or ten minutes old.

In `S3TrafficTest`, one owner and three now both read 0.9 MB. Owners with other shards than the buyers had still read through the gaps, and so most of a small segment, but once.

## Thirty nights

The policy leaves 1.19 billion answers in 69 runs, 78 GB in all. One owner of 34 shards needs 160 MB of their index. We wrote those runs as sparse files, with only that owner's pages, and served them over HTTP 15 ms away.
One process on two cores then opened them with the real `Runs` and S3 client. It looked up 2,000 new texts and 200 stored ones at once, as a job does, beside a small look-up every 100 ms. That leaves out the nodes, the segments and a network.
These are two processes for each column, on a shared machine, with five fresh caches in each.

| | blocks of 256 KB | blocks of 1 MB that end with their shard |
|---|---|---|
| Requests; megabytes | 971 to 990; 238 to 241 | 547 to 552; 221 |
| The job's wait, the first time in a process | 2.6, 2.1 s | 1.6, 1.9 s |
| The same, the last two times | 0.6 to 0.7 s | 0.5 to 0.8 s |
| The longest small look-up | 1.0 s | 0.8 s |

The time is the two cores', and a client that is not yet compiled spends most of it by request. With a test run on the same cores, the job waited 3 to 5 s, with either size.
We had expected the directories to matter, since an owner reads them whole. They are 40 MB of the 221, so a new layout of runs was not worth it.

`bench answers --millions 40 --round-trip-millis 15` has the whole path: a worker with a new JVM and an empty disk, and MinIO, on four idle cores together. In three runs, one stored text took 0.5 s, and **3,000 took 4.6 to 4.9 s**, against a target of 3.
With no other answers stored they take 0.8 to 1.1 s. Each of the 3,000 lies in a page of its own, so that is as many requests. The next step would be a client that costs less for each.

That merge of 40 million took 28 to 29 s, so the largest one, of 8 GB, would keep a core or more busy for about 90 s. A job at the target's rate also calls for a merge of a million answers every 16 s.
Merges therefore go to workers that buy no answers, if there are any. What that gains was not measured.

### Pages before the index

Those 3,000 texts made 3,951 requests: 2,927 for pages, and 1,024 for the whole index of 158 MB. The worker spent 16 s of CPU, and by its profile most of a request's cost is the S3 library's, in a JVM that has not compiled it.
A hit needs no index, though. So the first four pages that are wanted of a large block are now read without it, and fetching the index ahead pauses while look-ups queue.

| The same benchmark, on eight cores of a machine at a load of up to 160 | Blocks read meanwhile | 3,000 texts, s |
|---|---|---|
| Before | 1,024 | 4.9, 4.4, 4.7, 4.6, and once each 8.2 and 12.5 |
| Pages first | 938, 1,025 | 4.3, 7.6 |
| **And the index waits** | 552, 516, 545 | 3.9, 3.8, 3.3 |

That still misses the target of 3 s. Sending ranged reads past the library might save 40% of each, but we would then sign and retry them ourselves.

### On 108 machines

The night with 1.2 billion answers ran at ea855421, which has none of this entry's changes. It read 50 GB of answers in 206,000 requests, and wrote 14 GB. `system.job_time` gave stored answers 13 s of the job's 804.
One worker read 7.1 GB and wrote 5.4, which fits one merge of the largest runs that span all shards. The median worker read about 450 MB, since the faults made most workers an owner at some time, and the job was replayed twice. Counters by second do not tell those two apart.

The next such night, at ca3bc56e4, read 52 GB in 650 s. Each worker's counters divide that:

| Gigabytes | Read by |
|---|---|
| 12 | Workers that were merging. All workers wrote 16 |
| 14 | The others, before the job's first takeover. A calm 30 s took 0.1 to 0.4, and one with new owners 2 to 3 |
| 26 | The others, from that takeover on. The job was replayed twice, while workers were left out as slow nine times |

So nothing is read again and again in a calm cluster. A shard that moves costs its 5 to 7 MB of index, and a replay its pages. Nodes now count these reads by the part of the file.

One waste did show. Three owners were left out as slow during a replay, and each went on reading 50 to 130 times a second for about a minute, with hardly a call of its own. A traced night on one machine showed a likely reason.
Look-ups whose askers had left still ran to their end, and each miss renewed the worker's claim on the shard. So its heirs went on asking it about every key, and it read the runs for them. Such look-ups now end at their next step. The gain was not measured.

When one machine of the store lost its power, the count of scanned rows stood still for 60 s. Files' homes were suspected, but the logs show another cause. Four workers had that machine as their only endpoint, so each of the six running scans failed there and began again, twice.
A streamed scan keeps no finished part. An endpoint that outlasts one machine would have spared that.

## Outcomes

On 108 machines, a coordinator of 12 GB ran out of memory with over 230,000 reads of outcomes open, while a statement made 200,000 vectors. We have no dump, so the cause is from reading the code.
A home read each outcome with a request of its own, without a bound. After 3 s of a slow store it sent each again, through the coordinator, and left the first open.

A home now has eight requests open at most, and the reads that wait share one with their neighbours. In `RangeReadsTest`, 20,000 vectors take under 160. A coordinator serves 128 at a time, and refuses the rest, which are tried again.
