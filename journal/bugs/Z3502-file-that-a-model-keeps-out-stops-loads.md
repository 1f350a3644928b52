# Z3502. An old file that a model keeps out stops later loads
Status: open
Found by: the developer who fixed Z3345
Test: `FilteredLoadsTest.theHeaderOfAFileThatAModelKeepsOutStopsNoLoad`

This is what remains of [Z3345](Z3345-excluded-file-stops-later-loads.md). If the files that a load keeps out depend on a model's answers, they are known only after its write, whose scan has compared every header.
The load fails with 22P04, and records nothing.

Finding them first would buy the answers outside a job's pieces and batches. Comparing afterwards would report a renamed column only once its NULLs were paid for. Neither was built.
