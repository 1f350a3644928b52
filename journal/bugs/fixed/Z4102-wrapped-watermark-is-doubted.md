# Z4102. After the upgrade, a watermark fails if another stable function wraps it
Status: fixed
Found by: an independent tester (a model), on the fixes of upgrades
Test: `VolatileFunctionsTest.anUpgradedWatermarkMayBeWrapped`

The fix of [Z3188](Z3188-rewritten-function-stays-stable.md) judged each call by its own clause and body, so `WHERE i > cutoff()` failed with 0A000.

**Fix.** A stable function that reads only through watermarks is one too. The error now names the functions to declare again. It costs nothing. The test was seen to fail first.
