# Z5511. Commits and logins stop for a minute after the leader dies under load
Status: open
Found by: [the working night on 104 machines](../where-the-time-goes.md)
Test: none. Neither one machine nor `CommitSimulationTest` has shown it

The leader was killed beside 1,000 analysts and a feed, on a MinIO of 16 machines. For 70 s no insert or login ended, and some statements failed with "the store does not answer a write of the catalog".
The job's calls went on, and no row was lost. The night at 37a230fa, before commits went through the leader, showed it too.

The reads that failed had waited a minute in `WritePriority.repair` for another repair in their own process. The two survivors wrote about one entry a second meanwhile, and the store refused none.
It is not [Z2028](Z2028-commits-stop-after-minio-restarts.md): no node of the store died, and 36 of 36 keys took a write at once after their client was killed.

Since 9ccb000b, followers wait for a leader that reaches the store, and settle lost commits through its entries. In the one night since, the longest insert took 9.2 s. It stays open until more runs agree.
