# Z6001. Views of earlier releases replace the random answers that only their rows have
Status: fixed
Found by: an independent tester (a model), reading the release notes
Test: `LateFormat2UpgradeTest.aRestoredViewFromBeforeFormat3TakesItsRandomAnswersFromItsRows`, `aViewFromBeforeFormat3IsNotRefreshedOnceItsSourceIsRewritten`

After the upgrade from 0.5.0, a view of a CSV file replaced 40 of 40 answers, and one of limited rows 20 of 20. A view of 0.3.0 lost those of any source file that was rewritten.
Z6000: restored from a backup, which has no pieces, it replaced them all. The release's page said so, and that was all.

**Cause.** Those answers were stored under a past statement's id, so no key finds them. A refresh took each miss for a new row.

**Fix.** The refresh fails with 55000 before any call if a random call has no earlier key, or if a piece that holds such answers would be computed again. `KEEP ANSWERS` then [takes them from the view's rows](../../keys-of-random-answers.md#answers-that-only-the-rows-have), once and for good.
The first version asked only whether a call has an earlier key, and the finder's script still lost the limited rows: today's plan gives those a key that nobody stored. A sort or a LIMIT below the call now counts as having none.

**What it cost.** Such a view's schedule fails until its owner has done that. If the call is no whole column, or a condition uses it, the rows do not have its answers: the owner can only leave the view as it is, or replace them.
