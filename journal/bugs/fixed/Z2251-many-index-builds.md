# Z2251. Ten `CREATE INDEX` statements at once end the coordinator
Status: fixed
Found by: an independent tester (a model), on overload
Test: `SmallHeapTest.itFits`

Each build sized its sample and its threads as if it had the whole heap. A node now holds one sample at a time, and all its builds share one set of readers. A cancel reaches those that wait. No tester has tried the fix.
