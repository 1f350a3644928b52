# Z2604. Provenance shows one table's value to another's owner
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `PostgresCatalogTest.provenanceKeepsNoValueThatWasSentToTheServer`, `OldEntriesTest.provenanceLosesItsQueriesToPostgres`

A subquery's result became a constant in the filter that was sent to PostgreSQL. That filter was a remark of the statement, and provenance stores all remarks, beyond any erasure.
It now goes only in the analyzed plan. The upgrade removes such notes from stored provenance.

The tests above were not run without the fix, and no tester has tried to break it yet.
