# C10. A cut-off under one cap fails calls that have another
Status: fixed
Found by: an independent tester (a model), on the call path
Test: `GoodRowsTest.aCutOffUnderOneCapFailsNoCallThatHasAnother`

An answer's key leaves the cap out, so calls that differ only in `max_tokens` share a flight. The flight had one interest for each call site, with the first row's cap. And a failure's key did not tell a
named cap of 256 from the function's own 256 under a lower `max_output_tokens`. A flight now has an interest for each question, and the two kinds of cap have different keys. A job that is running at the
upgrade asks once more about rows that failed under a named cap.
