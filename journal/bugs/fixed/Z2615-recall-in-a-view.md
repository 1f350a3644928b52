# Z2615. A low vector_recall gives rows that a view hides
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `ReaderSettingsTest.aViewsOwnSearchStaysExact`

A view left out the 200 nearest rows. At `vector_recall = 0.1` its reader got about 50 of them, since the setting applied to the whole plan.
A statement now uses no index if a view that hides rows from its user measures distances. That costs such readers an exact search, also for their own. A reader's search of a view that measures none still uses the index.

An independent tester (a model) then found no fault, judging by notices alone, since its index missed nothing.
