# Z2005. COPY drops U+FEFF from its first value
Status: fixed
Found by: an independent reviewer (a model), on what the journal admits
Test: `CopyTest.aFirstValueKeepsWhatLooksLikeAByteOrderMark`, `CopyTest.aByteOrderMarkBeforeANumberIsOnlyAMark`

The reader took it for a byte-order mark in every format.

The text format now keeps it, as PostgreSQL does, if there is no header and the first column is text. Before a number it could only fail a file that loads today. CSV still drops it, since spreadsheets write one,
but `COPY TO` now quotes a value that starts with it, so our own files come back whole.

The test was written with the fix, and not seen to fail. The reviewer's script now passes. No tester had tried the fix when this was written.
