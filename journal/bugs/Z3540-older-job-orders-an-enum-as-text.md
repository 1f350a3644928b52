# Z3540. A job that 0.4.0 accepted orders an enum as text
Status: open
Found by: a developer (a model), reviewing the fix of Z2512
Test: `PostgresCatalogTest.anOlderCopyKeepsItsOrderOnceItsTableIsGone`, `PostgresCatalogTest.aJobThatKnowsNoLabelsDoesNotOrderThemAsText`, `PostgresCatalogTest.aJobFailsIfItsEnumGetsItsFirstLabels`

This was part of [Z3189](Z3189-enum-in-an-array.md). Such a job's record of its table does not say which columns are enums. Adding the labels would have given it another snapshot, since its copy was found by the record's hash.

**Fix.** New records say that they have their labels. A job with an older one asks the server for them once, and keeps the reply among its files. The labels are no longer part of the keys of copies and pieces, so it keeps those.
Jobs of the real 0.4.0 did so too. A tester then found two copies that the labels do not fit: [Z4100](Z4100-older-job-changes-its-snapshot.md) and [Z4101](Z4101-renamed-label-sorts-last.md).

**Cost.** An older job that reads a table with text columns needs its server once more.

**Open** if the table was dropped or renamed by then: the job finishes on its copy, by text. After a drop, the record and the copy of an enum equal those of a text column, which needs the opposite result. Looking a renamed table up by its oid was not tried.

The earlier test stood for an old record with an enum that had no labels yet. That job now fails with 55000, as for any other change of labels, and the test removes the new fields from a real record instead. Both were seen to fail first.
