# Z4520. Of two older views that were made under one name, the second to refresh buys its random answers again
Status: fixed
Found by: an independent tester (a model), on the mend of Z4464
Test: `OldEntriesTest.viewsThatShareAnswersEachKeepTheirOwnListOfFiles`

Under 0.4.0 a view was created and renamed, and another was created under its first name. After the upgrade, the second to refresh bought and replaced all 20 of its answers. No release had this.

**Cause.** Such views share a generation of answers, and [Z4464](Z4464-new-view-forgets-how-its-answers-are-keyed.md)'s mend had put the list of files that keep their keys there. The first refresh wrote its own files for both.

**Fix.** That mend is undone, so each view has its own list, and Z4464 is open again. This bug could meet a view of any age that was swapped in by renaming, and that one only a view in its first day.
The test was seen to fail first, and the finder's script, on a store of the real 0.4.0, now makes no call. No tester has tried the undoing.

**Since 0.6.0** the upgrade writes into each view's own entry how its answers were keyed, and Z4464 is fixed.
