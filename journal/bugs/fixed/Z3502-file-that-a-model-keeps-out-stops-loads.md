# Z3502. An old file that a model keeps out stops later loads
Status: fixed
Found by: the developer who fixed Z3345
Test: `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

This was what remained of [Z3345](Z3345-excluded-file-stops-later-loads.md). If the files that a load keeps out depend on a model's answers, they are known only after its write, whose scan had compared every header.
The load failed with 22P04.

Such a write now compares no header. A scan of the files that it records does, before the commit. The first test was seen to fail first. Finding them beforehand would buy the answers outside a job's pieces and batches.

**Cost.** Such a load reads its CSV files once more, and reports a renamed column only after its calls.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
