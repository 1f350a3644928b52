# Z2616. A join's order in EXPLAIN gives the greatest hidden value
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `ReaderSettingsTest.aPlanIsTheSameWhateverItsReaderComparesWith`

Two scans swapped places once `salary > x` ruled out the last file, so 24 plans gave the greatest hidden salary.
A statement that reads such a view is now planned with `BlindStatistics`: whole tables' sizes, without ranges or frequent values. Scans still skip files.
Its joins may be ordered worse than the owner's. That was not measured.

No tester has tried to break the fix yet.
