# Z6205. Invalid UTF-8 in JSON loads as other letters, and common error pages stop a load
Status: fixed
Found by: an independent tester (a model), on a nightly pipeline; and another, from other systems' reported faults (Z6111)
Test: `QuarantineTest.jsonLoadsIfAndOnlyIfItIsUtf8`, `QuarantineTest.soIsOneOfAnyOtherCommonForm`, `QuarantineTest.aHeaderMayHaveBrackets`

The bytes `C1 A9` loaded as `i`, since Jackson decodes overlong forms. An encoded surrogate passed the quarantine's reading, which skips strings, and then failed the whole load. So did an error page that began with a byte-order mark, blank lines, a comment or `<h1>`.

A stream in front of the parser now replaces the first wrong byte with one that Jackson refuses, so the error keeps its line. Throwing from the stream was rejected, since the parser reads ahead. It is one more pass over the bytes, whose cost was not measured.

A CSV file's first 16 KB are decoded before they are matched, and any tag or JSON object counts. So does a lone line that is no known header. Taking every leading `<` for markup was rejected, since some headers have names such as `<TICKER>`.
A JSON error that `read_json` meets is well formed, and still fails the load for its missing columns.
