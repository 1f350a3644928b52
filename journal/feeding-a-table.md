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

## Quicker groups, and turns

A version's manifest, manifest list and metadata file are now written side by side, which saves two round trips. The committer used to pause for up to 250 ms after each group, for other coordinators. That pause is gone.
With both changes, 20,000 commits ran at 52.4 a second, with a p99 of 1.6 s, and 1.2 s for another table, at a load of up to 54. The code before reached 52.3 over 2,000 commits at a load of 14.
Those runs cannot be compared, so neither change has a measured gain.

We guessed that no pause is needed if the loser of a race tries again without reading the head once more. That was wrong. Each row is one run with two coordinators, at a load of 40 to 60. The old pause was not measured there.

| | commits a second | p99 | another table's p99 |
|---|---|---|---|
| A quicker second try, and no pause | 30.2 | 21.8 s | 9.4 s |
| And `Turns`: a pause after two entries in a row, for any table, only if there are other coordinators | 23.7 | 6.3 s | 3.1 s |
| And appends join a group that must write its snapshot again | 37.0 | 4.3 s | 2.4 s |

## Planning at 100,000 files

The first run at that size ran the coordinator out of memory (Z1080). Now a scan that may stop early lists its splits one manifest at a time, and a summary holds hashes of its files' names, so an `UPDATE` decodes only the manifests of its own files.
A filter that leaves nearly all files of three manifests is taken to do so in the rest, for estimates only.

| CPU of a whole query | look-up | `LIMIT 1` | with a filter |
|---|---|---|---|
| Lazy listing | 98 ms | 28 ms | 64 ms |
| And manifests cached by recency | 59 ms | 33 ms | 40 ms |

A profile had shown each look-up decoding its manifest twice: Caffeine turned it away as rarely used, between the statistics and the splits.

## What is left

Another table's 1 s is missed, and two coordinators are slower than one. Sending a table's appends to one coordinator would avoid their races.
A look-up still decodes a manifest of a thousand files. A filter that summaries cannot judge decodes them all, and so does the planner's sample of a whole table.
