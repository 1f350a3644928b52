# D5. VACUUM ... RETAIN deletes files that are still being read
Status: fixed
Found by: two independent testers (models), on storage and on the promises (as P8)
Test: `VacuumTest.aHeldCursorKeepsItsFilesUntilItIsClosed`, `VacuumTest.aLostCoordinatorKeepsItsFilesUntilItIsKnownToHaveEnded`, `RetentionTest.aJobKeepsTheVersionsThatItReadsBesidesItsSnapshot`, `BackupTest.thePastThatAJobReadsIsRestoredToo`

Three readers were unknown to the collector, and got 58P01 or 22023.

- **A cursor `WITH HOLD`** outlived the transaction that held its version. It now takes a `Tables.Hold` of its own, until it ends.
- **A coordinator that was frozen for some seconds** was no longer a member, so nobody asked it. Each coordinator now keeps a pin in the catalog from its start,
  named by its address. A collection asks the holder of every pin. A closed port, or another process on it, proves that the holder has ended, and its pin
  is removed. Silence proves nothing, so the pin stands until it lapses after a day.
- **A job that read `FOR SYSTEM_TIME AS OF`, or `system.audit`,** pinned only its snapshot. A pin now lists such versions too, with the time by which each was found,
  so the job finds them again after the log is pruned. Backups copy them.

It costs one commit when a coordinator starts or stops. After a coordinator's machine vanishes, `VACUUM ... RETAIN` erases nothing newer than that
coordinator's last collection for up to a day, and warns of it. A firewall that rejects connections looked like a closed port, until [Z2004](Z2004-refusal-is-taken-for-death.md).
