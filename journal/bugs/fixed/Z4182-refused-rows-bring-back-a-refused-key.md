# Z4182. While a new API key is refused, a query with some refused rows stalls
Status: fixed
Found by: an independent tester (a model), on the fix of Z3843, which caused it
Test: `KeyFileTest.refusedRowsDoNotEachBringBackARefusedKey`

A query of 400 rows, of which 1% to 10% drew a 400, took over 15 s and not 3. Each such row sent the node back to the new key, whose refusals count as throttling.

That now happens at most once in 10 s. The cost is that a gateway which revokes the former key with 403 can fail rows for up to 10 s after such a try. The test was seen to fail first, and the finder's 30 queries now take 1.3 to 10 s. No tester has tried the mend.
