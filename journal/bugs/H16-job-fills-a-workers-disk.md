# H16. A job fills a worker's disk
Status: open
Found by: an independent tester (a model), while stressing nodes
Test: `SmallDiskTest.aJobReadsNoFurtherAheadThanTheDiskAllows`

**How it showed.** With a worker's directory on 200 MB, a job over wide rows met "No space left on device" three times, and failed.

**Cause.** A piece reads up to 512 MB ahead into a `Spool`, which `SpillSpace` does not count.

**A fix would** count the spools, and read less ahead when space is refused. None has been tried.
