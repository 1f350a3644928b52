# Z6039. Nothing notices files of answers that are lost together with their manifests
Status: open
Found by: an independent reviewer (a model), from what the documents admit
Test: `BackupFaultsTest.verifyNoticesAnswersThatVanishWithTheirManifest`

`verify` passes a store that has lost a model's or a view's whole folders of answers. The manifests lie in one of them, and nothing else says that there were any. A backup that has those answers does notice, and fails.

A marker outside the folders, written with a namespace's first manifest, would show it. That was not built: deleting the manifests is also how an operator gives up a lost file, so that would need another declaration.

`verify` also passed a backup whose `backup/source.json` was damaged, though every later run failed on it. It now names that file, as `BackupTest.verifyNamesEachDamagedOrMissingFileOfABackupAndRestoreRefusesIt` shows.
