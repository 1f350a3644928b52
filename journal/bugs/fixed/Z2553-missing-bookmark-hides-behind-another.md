# Z2553. A missing bookmark goes unnoticed, and its job's snapshot is deleted
Status: fixed
Found by: an independent tester (a model), on backup, restore and upgrade, and another on collection (as Z2352)
Test: `BookmarkTest.verifyNamesItAndTheLogStandsInForIt`, `BookmarkTest.withoutTheLogNothingOfTheJobIsCollectedUntilItIsBack`

Two jobs shared a catalog version, and the bookmark of one was removed. `verify` passed, `RESUME` said that a table did not exist, and `VACUUM` deleted the files that the job read.

**Cause.** Whatever bookmarks were listed counted as all of that version's.

**Fix.** A pin names its bookmark, and `PinnedVersions` requires those of all the version's pins. While the log reaches back that far it stands in, and only `verify` and `backup` tell.
After that, readers get 58P01 with the file's name, and the collector leaves the job's tables alone.

Pins of format 3, and restored ones, name none. For those, the version must have each pinned table that exists now or was dropped under the pin, and the collector spares any pinned folder that the version lacks.
That cannot notice the lost bookmark of such a job if it reads only views of constants or of outside files. It then fails on a name, and loses nothing.

**Cost.** Once the log is pruned, a lost bookmark also stops the other jobs of its version, until it is back or its job is dropped. The tests were seen to fail first.
