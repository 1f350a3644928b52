# Z3006. An EXPLAIN sets aside a stopped job's answers
Status: fixed
Found by: an independent tester (a model), on long runs and proxies
Test: `ViewFilesTest.aPreviewLeavesAStoppedJobItsAnswers`

A day after a job that creates a view had stopped, an `EXPLAIN` of the same statement made it buy its 800 random answers again. The `EXPLAIN` claimed a new generation
for the view's name, in a commit of its own that no rollback undid. It now only previews the claim. A real `CREATE` under that name still takes it.

The tests above were not run without the fix, and no tester has tried to break it yet.
