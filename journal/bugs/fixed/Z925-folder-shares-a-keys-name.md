# Z925. A folder that shares a JSON key's name makes the files unreadable
Status: fixed
Found by: an independent tester (a model), on files and catalogs
Test: `PathColumnsTest.aFolderDoesNotFillAKeyOfItsNameThatHoldsAnotherKind`

A regression from the fix of PR4, never released. A folder's value stands in where a row lacks the key, so it was read as the key's type. `day=05/` over `{"day": "2026-01-05"}` failed with 22007,
and existing views failed likewise. `user=ana/` over objects gave the `jsonb` value `ana`, which is not JSON.

A folder now fills one of the files' own columns only with a value of that type, and never a `jsonb` one.
