# Z3423. Large Parquet footers fill the coordinator's heap, and outlast a timeout
Status: fixed
Found by: an independent tester (a model), on clients and connectors
Test: `OutsideInputsTest.itRunsOrFailsAlone`

Each statement parsed 16 footers at once, uncounted. One that was too large for the cache was parsed several times for each row group.

**Fix.** Large footers [take turns](../../large-steps.md). Whoever wants one shares the copy that is in use, and the last that the cache cannot hold stays for 10 s. A cancel is noticed between files, which has no test. The tests were seen to fail first. No tester has tried the fix.
