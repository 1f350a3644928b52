# Z330. A VACUUM that overlaps a large load or a new column leaves erased values in the live manifest

Status: fixed
Found by: an independent tester (a model), on the operator's tools
Test: `RetentionTest.manifestsForgetRemovedFilesWhateverCommitsMeanwhile`

[D4](D4-erased-rows-stay.md)'s rewrite of the manifests changes no file, and a merge carries over only files. Where it repeated the `VACUUM` on the other writer's version,
it listed the removed files again, with their least and greatest values. Three of the test's four cases found a manifest with deleted entries.

The change now records that it forgets, and such a merge writes the manifests afresh. That reads the other writer's too, so a large one happens
outside the commit. A merge the other way round starts from the rewritten manifests, and needs nothing.
