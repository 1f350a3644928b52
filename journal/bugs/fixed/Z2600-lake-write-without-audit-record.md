# Z2600. A write that committed in a lake has no audit record after a kill
Status: fixed
Found by: an independent tester (a model), on privileges, erasure and the audit
Test: `OutsideWritesTest.aWriteWhoseCoordinatorDiesBeforeTheCatalogsReplyIsRecordedAsInDoubt`

The catalog committed, and the coordinator was killed before the reply. The write had no record, or was `lost`, which means that it did not commit.

**Cause.** Its record was stored only after the outside commit.

**Fix.** Before each attempt is sent, a stand-in with the state `in_doubt` is stored. If the store refuses it, nothing is sent. It costs one small write for each attempt. The test was seen to fail first.
