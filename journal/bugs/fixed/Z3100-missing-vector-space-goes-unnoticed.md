# Z3100. A missing record of a model's vectors goes unnoticed
Status: fixed
Found by: a developer (a model), with the generated test of backups
Test: `BackupFaultsTest.verifyNamesAMissingRecordOfAModelsVectors`, `GatewaysTest.noLostRecordLetsAnotherModelsVectorsIn`

`verify` passes a store that has lost a file of `vector-spaces/`. From reading, the next reply then fixes the model's vectors anew, so a gateway that has changed its model meanwhile is not caught.

Nothing names those files: a worker writes one at the first reply, with no commit. A backup that has the file does notice, and fails.

**Fixed** by a copy of each record in `vector-space-copies/`, which is written after it and before any vector is taken. A worker writes a missing file again from the other, and `verify` names the missing record of a copy.
Backups leave the copies out, as they do manifests. An upgrade and a restore write them. Listing the record in the namespace's manifest was not tried, since that is written late ([Z5200](Z5200-unrecorded-answers-are-not-missed.md)).
A commit would be better than a copy, but workers make none.

The same code took any vector unchecked while the store refused the write, even if a record was there to read. It now reads first, and fails if the store does.

**Left.** The loss of both files goes unnoticed, as does that of a manifest with a file that it lists.
