# Z2256. A lake's table with a long history ends the coordinator
Status: fixed
Found by: an independent tester (a model), on overload
Test: `SmallHeapTest.itFits`

Iceberg's HTTP client holds a reply as one text, and then as a tree: 160 MB for 250,000 snapshots. Asking for `snapshots=refs` alone would not help with catalogs that ignore it, and that client has no hook before the text.

`CatalogHttp` now carries its requests, and parses replies as they arrive. A read keeps only the current snapshot. A commit needs the history, so all that is kept counts in a `Heap.Claim`, and fails with 53200 beyond a third of the heap. No tester has tried the fix.
