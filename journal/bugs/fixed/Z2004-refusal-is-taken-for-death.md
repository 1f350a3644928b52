# Z2004. A rejecting firewall makes VACUUM delete files that are being read
Status: fixed
Found by: an independent reviewer (a model), on reading the journal
Test: `RefusedConnectionTest.aCoordinatorsPinOutlastsRefusalsUntilItsPortIsVacant`

A tester reset one coordinator's connections to another for 2 s. `VACUUM ... RETAIN` removed the other's pin, and its open transaction failed with 58P01. `pg_terminate_backend` denied that its session existed.

**Cause.** A refused connection counted as proof that a process had ended. The wait for an older release, and the slots that are kept for a lost worker, relied on that too.

**Fix.** Only two things are proof: another process answers on that port, or the port can be bound on that machine. A collection also asks the other coordinators to try that. The test was seen to fail first.

**Cost.** If a coordinator is killed and none runs on its machine, `VACUUM ... RETAIN` warns and keeps its files for up to a day, as it did for a machine that vanished.
Questions to all coordinators wait until the dead one has left the cluster, and an upgrade from other machines waits for 10 s without a ledger.
