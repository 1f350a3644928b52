# Z6256. An edit of n catalog keys costs n squared, while all commits wait
Status: fixed
Found by: an independent tester (a model), at the system's limits
Test: `LargeEditsTest`

With 900 running jobs none committed. `DROP SCHEMA` of 3,000 tables stopped every commit for over a minute (Z6258).

**Cause.** An edit's view applied its whole change again after each write, and serialized each value again to count its bytes. The saving of all jobs' progress is one such edit, every 5 s.
A drop also listed all relations three times for each table, and all jobs' pins once. A transaction kept its tables' changes in a list that it copied for each.

**Fix.** A view applies each write once. A drop finds the views, policies, pins and released columns of all its relations in one pass each, and a transaction finds a table's change by a hash.
Jobs are saved, handed over and taken over 200 to a commit, so others' commits come in between. They used to be taken over one to a commit (Z6254).

The test counts the bytes that a thread allocates, for 60 keys or tables and for 600.

**Cost.** None is known. One statement is still one entry, so others wait for as long as its edit takes.
