# Z2000. MinIO can lose any other key that is overwritten in place
Status: fixed
Found by: an independent reviewer (a model), in what the journal admits
Test: `S3FaultsTest.aWriteIsConditionalUntilItFindsWhatItsOwnAttemptLeft`, `S3StoreTest.aPutOrAnUploadNeverOverwrites`, `HoldTest.aDamagedLedgerDoesNotHoldUpAStart`

**How it showed.** It follows from [Z1800](Z1800-minio-loses-the-head.md), and the loss of a data file was not reproduced. Every PUT that the client sent again was an overwrite, so an abandoned attempt could undo the one that was acknowledged.

**Fix.** `ObjectStore.put` and `create` never overwrite another call's object. On S3 they send `If-None-Match`. At first a 412 counted as success if the object was their own, but that
[accepted torn objects](../../two-heads.md#what-went-wrong-on-the-way). Now they write over it. A loss so takes two faults in one write: a lost reply, and then an abandoned second write that arrives late.
A lake's service that answers 501 gets the write again without the condition. Overwriting is a call of its own, so its users can be listed:

| Still overwritten | If it is lost |
|---|---|
| The head | It has [a twin](../../two-heads.md) |
| The leader's floor | A listing stands in |
| A blank entry | The next pruning puts it back |
| Proxies, derived files, `catalog/freed/`, a job's damaged `once-*` | It is made again |
| An export's target | The user's old file is gone. S3 has no other way to replace an object, and the manual says so |

A job's `once-*` is now a put-if-absent whose winner every run uses. The audit and backups have their own entries, Z2601 and Z2552.

**Cost.** No further request, but for a read and a write after a 412. The tests were written with the fix, and not run without it.
