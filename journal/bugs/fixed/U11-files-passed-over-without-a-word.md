# U11. Files are passed over without a word
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `FilePathsTest.anArchiveLosesOnlyWhatIsNotData`, `FilePathsTest.anArchiveWithNothingToReadIsRefused`, `FilePathsTest.anArchiveThatIsCutOffOrDamagedBetweenItsFilesIsRefused`, `FilePathsTest.aLinkToAMissingFileFailsOnlyThePatternsThatMatchIt`, `FilePathsTest.aLinkToWhatWasDeletedBesideItIsPassedOver`, `FilePathsTest.aPartitionsFolderMayStartWithAnUnderscore`

A zip's entry `./t.csv` or `_export.csv` gave `COPY 0`, a zip that was cut off between entries looked whole, and a pattern skipped a link to
a missing file and a folder `_day=1`.

An archive now loses only hidden files and the known markers of macOS, Spark and Hadoop, and fails if nothing else is in it. Its entries are
counted against its last record, since `ZipInputStream` takes any damage between two for the end. A directory's listing includes a link to
nothing, so reading it fails if a pattern matches it. An underscore does not hide a `name=value` folder.

That also refused a folder with a stale link such as `latest`, which b6bea6cd read rightly. A link to a deleted name in its own folder stands for nothing
that the folder still has, and cannot be a missing mount, so it is passed over again. Any other may be missing data, and is refused.

A link to a missing folder is noticed only if the pattern matches the link's own name, since nothing says that it was a folder.
