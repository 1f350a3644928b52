# Z820. read_csv drops a row that equals the header
Status: fixed
Found by: a reviewer (a model), reading the manual
Test: `UnchangedValuesTest.aRowThatEqualsTheHeaderNeedsAnOption`

It was taken for the header of a second file, joined to the first. It now fails, in COPY too, unless `repeated_header` decides or a byte-order mark shows that a file starts there.
