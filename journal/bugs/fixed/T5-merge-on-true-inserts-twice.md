# T5. Two MERGE ... ON true both insert
Status: fixed
Found by: an independent tester (a model), on commits and jobs
Test: `ConflictsTest.anUpsertLosesToEveryRowThatItWouldHaveFound`

A statement's reads were learned from its checks of the `SELECT` privilege. A `MERGE` that names no column of its target needs none, so nothing said that it relied
on the table being empty. `BindingEffects` now goes by the scans of the target in the bound statement.
