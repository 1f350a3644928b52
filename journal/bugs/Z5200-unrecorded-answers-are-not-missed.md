# Z5200. A file of new answers that is lost before it is recorded goes unnoticed
Status: open
Found by: a reviewer (a model), on the promises of 0.5.0
Test: `ReplacementsTest.aLostFileOfNewAnswersIsNamedAsOneOfReplacementsIs`

Promise 9 says that a missing file gives an error that names it. A segment of new answers enters its namespace's manifest only once its writer has finished it: after 8 MB, after ten minutes, or at a clean stop.
Until then nothing names it. If the store loses it, `verify` passes, and its answers are bought again. A view's random answers cannot be bought again, so rows that need them get others.

The manual of 0.5.0 excused this as a limit of the promise, and no bug was filed. The promise has its wording back.

**No fix was tried.** Recording every segment at once, as is done for replacements, would write a version of the manifest every second or so. The manifest needs a new design for that.
