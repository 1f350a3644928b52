# U16. A CSV whose lines end in CR CR LF is refused
Status: fixed
Found by: an independent tester (a model), on loading files
Test: `CsvShapeTest.linesMayEndAsPythonEndsThemOnWindows`

Python's `csv` writes such lines on Windows. The first CR was taken for the line's end, and the LF for a stray break. If the first line ends
so, each CR CR LF is now read as CR LF.
