# Commits in groups, and planning over many files

**Problem.** With MinIO 30 ms away, ab2ea7d3 took 3.5 commits a second from 50 writers of one table, with a p99 of 15 s, and a writer of another table waited 14 s.
Each append wrote its own snapshot, and wrote it again on top of the others' under the catalog's lock. Past 5,000 files, every statement also decoded every manifest.

**What the round trips allow.** An insert needs two to read the catalog and one for its file. A group needs three for its snapshot and five for its entry: 240 ms.
A writer that just misses a group waits for two, or 570 ms in all, so 50 writers could reach 88 commits a second.

## The changes

An append now only remembers its files, unless the transaction uses the table again. At the commit, those that wait together share one snapshot, which is written before the lock is taken.
Doing each member's own merge in memory would have served updates too, but leaves a manifest and an Iceberg commit for each member under the lock. It was not built.

Manifests hold about a thousand files and are cached one by one. Each has a summary of its bounds, which rules it out unread, and stands in for its files in the statistics of a whole table.
Caching every file instead would take an estimated 800 MB for 100,000 files of 20 columns. A remote file under 128 kB is kept from the read of its footer.

Each row is one run of `bench feed`, on 8 cores of a machine that was running tests, so small differences mean nothing.

| | commits | a second | p99 | another table's worst | first count | CPU at 6,000 files: look-up; `LIMIT 1` |
|---|---|---|---|---|---|---|
| Before | 150 | 3.5 | 16 s | 13 s | 17 s, unmerged | 144 ms; 341 ms |
| Groups alone | 1,500 | 39.7 | 2.2 s | 1.3 s | 79 s, unmerged | |
| And manifests and small files | 4,000 | 42.5 | 2.2 s | 1.5 s | 1.5 s, after merging | 61 ms; 28 ms |

The reading of small files was not measured by itself.

## What is left

The targets of 50 commits a second, 2 s and 1 s are missed. The median insert takes 1.2 s, which would be two groups with their pauses. After each group the committer pauses for up to 250 ms, so that another coordinator can win an entry.
The guess that all writers would join the next group in that time seems wrong. Neither a shorter pause nor two busy coordinators have been measured.

Splits are not listed lazily. The list for a whole table is cached, so the first `LIMIT` after each commit still goes through every file. A worker still opens one split after another.
