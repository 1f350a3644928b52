# Z4144. A pick of the last rank is taken for a backlog
Status: fixed
Found by: an independent tester (a model), on the fix of Z3505
Test: `FilteredLoadsTest.newFilesAreReadOnce`

Under `row_number() OVER (ORDER BY day) = count(*) OVER ()`, each repeat loaded an older day. No release did that. The fix of [Z3505](Z3505-direction-of-a-pick-by-content.md) went by the ascending order alone.

A rank that must reach a count, or is subtracted from one, now has no direction. The cases were written with the fix, and not seen to fail. No tester has tried it.

**Cost.** Such a load fails with 0A000, and says to use `max` or `DESC`. 0.4.0 ran it.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
