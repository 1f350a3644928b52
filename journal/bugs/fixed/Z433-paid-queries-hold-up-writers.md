# Z433. Small paid queries on one coordinator hold up another's writes for seconds

Status: fixed
Found by: an independent tester (a model), on the fix of Z405
Test: `AuditLogTest.aRecordIsKeptWithoutACommitThatOtherWritersCouldLoseTo`, `AuditLogTest.aKeptRecordIsSavedOnceByWhoeverComesFirst`

[Z405](Z405-paid-statements-without-audit-records.md) first kept each record by a commit to the catalog. With 16 sessions of paid queries and a store that takes 30 ms, one coordinator
wrote entries back to back, and another's `INSERT` lost the race for up to 15 s. The first test found the catalog's version moved. The fixer's own measurement had missed it, with
clients on both coordinators and a store on the same machine.

A record needs no place in the order of commits, so each coordinator now rewrites one file of its own with those that are unsaved. One file for each record was rejected, since each would need a delete.
Past 1 MB the records are saved to the table instead.

In one run of the finder's script afterwards, the longest `INSERT` took 0.9 s. A paid query took a median of 0.22 s, and one with a stored answer 0.13 s.
