# Z3100. A missing record of a model's vectors goes unnoticed
Status: open
Found by: a developer (a model), with the generated test of backups
Test: `BackupFaultsTest.verifyNamesAMissingRecordOfAModelsVectors`

`verify` passes a store that has lost a file of `vector-spaces/`. From reading, the next reply then fixes the model's vectors anew, so a gateway that has changed its model meanwhile is not caught.

Nothing names those files: a worker writes one at the first reply, with no commit. A backup that has the file does notice, and fails. No fix was tried. The namespace's manifest could list it.
