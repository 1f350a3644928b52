# Z85. A zip with `_manifest.json` or `_README.txt` is refused
Status: fixed
Found by: an independent tester (a model), on the fixes for files and backups
Test: `FilePathsTest.anArchivesNotesOnItsDataAreNotRead`

Since [U11](U11-files-passed-over-without-a-word.md), a leading underscore no longer hides an archive's file, so an exporter's notes were
read as data. The names `_README`, `_manifest`, `_metadata`, `_schema` and `_LICENSE` now count as markers, in any case and with any
extension. Other names with an underscore are still read, since `_export.csv` must not be lost.
