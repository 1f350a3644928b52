# Z2616. A join's order in EXPLAIN gives the greatest hidden value
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `ReaderSettingsTest.aPlanIsTheSameWhateverItsReaderComparesWith`

Two scans swapped places once `salary > x` ruled out the last file, so 24 plans gave the greatest hidden salary.
A statement that reads such a view is now planned with `BlindStatistics`: whole tables' sizes, without ranges or frequent values. Scans still skip files.
Its joins may be ordered worse than the owner's. That was not measured.

An independent tester (a model) then measured its cost (Z3384). A reader's join of 3 rows to 1.5 million took 3.0 s instead of 0.3 s by equality, and 11.9 s instead of 0.5 s by `starts_with`, since the large side was built or broadcast. The fix stays, as the leak was worse.
