# Z6256. An edit of n catalog keys costs n squared, while all commits wait
Status: open
Found by: an independent tester (a model), at the system's limits
Test: `LargeEditsTest`

With 900 running jobs none committed. `DROP SCHEMA` of 3,000 tables stopped every commit for over a minute (Z6258).

**Cause.** An edit's view applied its whole change again after each write, and serialized each value again to count its bytes. The saving of all jobs' progress is one such edit, every 5 s.
A drop also listed all relations three times for each table, and all jobs' pins once. A transaction kept its tables' changes in a list that it copied for each.

**Fix.** A view applies each write once. A drop finds the views, policies, pins and released columns of all its relations in one pass each, and a transaction finds a table's change by a hash.
Jobs are saved, handed over and taken over 200 to a commit, so others' commits come in between. They used to be taken over one to a commit (Z6254).

The test counts the bytes that a thread allocates, for 60 keys or tables and for 600. On 0.6.0 the larger took 110 times as much, and it must now take under 15 times.
It still failed after those changes, and showed one more cause. The check that a change can be read back used a parser for each key, and each copied Jackson's table of all the names so far. One parser now reads the change.
A profile then showed that jobs which share a version each read all its bookmarks (Z6257). A coordinator now reads each once, as `BookmarkTest.jobsThatShareAVersionReadEachBookmarkOnce` shows.

These are single runs on eight cores whose load from other work was 20 to 30. The earlier figures are from 32 idle ones.

| | before | after |
|---|---|---|
| `DROP SCHEMA` of 3,000 tables | over 100 s | 1 s |
| Another user's longest insert beside it | 71 s | 1 s |
| 900 jobs of 200 calls all commit after | none had in 200 s | 74 s |
| Another user's longest insert beside them | 115 s | 28 s |

The last two are from before the change to bookmarks. After it, in one run on eight idle cores, the jobs committed after 83 s and the longest insert took 4 s. The tester's script passes, but the aim is 2 s beside 1,000 jobs, so the bug stays open. Takeovers and ticks were not timed.

**Cost.** None is known. One statement is still one entry, so others wait for as long as its edit takes.
