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
