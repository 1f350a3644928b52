# O13. Over a distant link, `backup` fails for as long as many workers store answers
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade
Test: `BackupTest.answersThatKeepComingAndBeingMergedDoNotStopABackup`

A backup ended only after a pass in which no file of answers was merged away, and with many writers there was always one.

A file is only ever merged within its series. So after two passes over all, a run goes back only to the series that lost a file, and copies
each one's files together. What the others gain meanwhile is newer than the backup. A run also keeps the answers that an interrupted one
copied, and deletes 16 files at a time. It still fails if one series loses a file in each of 20 passes.
