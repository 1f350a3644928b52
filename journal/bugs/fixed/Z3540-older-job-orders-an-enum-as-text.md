# Z3540. A job that 0.4.0 accepted orders an enum as text
Status: fixed
Found by: a developer (a model), reviewing the fix of Z2512
Test: `PostgresCatalogTest.anOlderCopyIsNotOrderedWhileItsTableIsGone`, `PostgresCatalogTest.anOlderCopyKeepsItsOrderOnceItsTableIsRenamed`, `PostgresCatalogTest.aJobThatKnowsNoLabelsDoesNotOrderThemAsText`, `PostgresCatalogTest.aJobFailsIfItsEnumGetsItsFirstLabels`

This was part of [Z3189](Z3189-enum-in-an-array.md). Such a job's record of its table does not say which columns are enums. Adding the labels would have given it another snapshot, since its copy was found by the record's hash.

**Fix.** New records say that they have their labels. A job with an older one asks the server for them once, and keeps the reply among its files. The labels are no longer part of the keys of copies and pieces, so it keeps those.
Jobs of the real 0.4.0 did so too. A tester then found two copies that the labels do not fit: [Z4100](Z4100-older-job-changes-its-snapshot.md) and [Z4101](Z4101-renamed-label-sorts-last.md).

That still left a job to finish by text if its table had been renamed or dropped. The table is now found by its oid, and else by its name.
Once a column is gone, the record and the copy of an enum equal those of a text column, which needs the opposite result. So a job that orders such a column fails with 55000. It can be resumed, on its copy, once a column of that name and type exists again, even without rows. A job that does not order it finishes.

**Cost.** An older job that reads a table with text columns needs its server once more, and in every run while one of them is gone. It is refused for ordering a lost column of plain text too, or one that [has another type](Z4442-retyped-column-is-called-gone.md).
A column that has become plain text, or been replaced by it, is ordered as the server now orders it: nothing shows that it was an enum.

The first test replaces one that expected the enum's order after the drop, which nothing records. It expects the refusal, and then that order. The first two were seen to fail first, on records that were stripped to 0.4.0's form.
Seven jobs of the real 0.4.0 were then upgraded, with one table renamed and one dropped. Six finished right. The one that ranked the dropped enum was refused, and ranked it right once the table was back. No stored answer was bought again.
