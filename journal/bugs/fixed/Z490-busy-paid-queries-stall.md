# Z490. Busy paid queries stall for 5 s on a healthy store, and warn that their audit record is not kept

Status: fixed
Found by: an independent tester (a model), on the fixes of the audit and of calls
Test: `AuditLogTest.statementsThatFindTheKeptFileFullShareOneCommit`

The fix of [Z433](Z433-paid-queries-hold-up-writers.md) caused it. With a store that takes 30 ms, 16 sessions of 8 kB paid queries got 14 warnings in 20 s, and 64 sessions of short ones got 54.
The longest query took 5.2 s.

Once a coordinator's file of kept records passed 1 MB, every statement that ended waited for its turn to save the queue to the table. The first save made room, but no waiter looked again.
Each found newer records of other sessions and committed those, so the commits ran back to back.

A waiter now checks again when its turn comes. Only the first commits, and the others add their records to the file unless that commit took them. A save in the background was not chosen,
since the file would grow for as long as commits fail. The cost that remains is that statements which find the file full wait for one commit.

Without the fix the test counted 2 commits where 1 was expected. Its first draft failed for a wrong reason, with no commit at all: a record's text is cut at 20,000 characters, so one record cannot fill the file.

In one run of the finder's script afterwards there was no warning, and the longest query took 1.5 s. The two loads finished 1,194 and 2,792 queries, where the finder had counted 1,096 and 4,623.
The machine was busy and the old code was not run beside the new, so these counts do not tell what the fix does to throughput.
