# Z5200. A file of new answers that is lost before it is recorded goes unnoticed
Status: fixed
Found by: a reviewer (a model), on the promises of 0.5.0
Test: `ReplacementsTest.aLostFileOfNewAnswersIsNamedAsOneOfReplacementsIs`

Promise 9 says that a missing file gives an error that names it. A segment of new answers enters its namespace's manifest only once its writer has finished it: after 8 MB, after ten minutes, or at a clean stop.
Until then nothing names it. If the store loses it, `verify` passes, and its answers are bought again. A view's random answers cannot be bought again, so rows that need them get others.

The manual of 0.5.0 excused this as a limit of the promise, and no bug was filed. The promise has its wording back.

**The fix.** The manifest [now names every segment](../../answers-without-listings.md), and an answer keeps its replica until it does. The test waits for that, where it waited only for the upload: a file that is lost sooner is either uploaded again or named as missing.
