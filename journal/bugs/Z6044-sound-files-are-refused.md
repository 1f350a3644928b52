# Z6044. Some sound files are refused
Status: open
Found by: an independent tester (a model), by reading the code and the manual
Test: `FileColumnsTest.aLargeFloatThatWasExportedIsReadBack`, `TextFilesTest.zerosAfterAGzipFileAreIgnored`

`read_csv` refuses large floats that `COPY TO` wrote, unless it has `lossy`. It also refuses gzip that is padded with zeros, and zip with bzip2.

**Cause.** Such floats look like a spreadsheet's rounded ids. The archives' readers lack those forms.

No fix has been tried.
