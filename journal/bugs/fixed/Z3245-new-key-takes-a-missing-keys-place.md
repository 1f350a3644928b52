# Z3245. A numbered folder's new key takes the place of one that it lacks
Status: fixed
Found by: the developer who fixed Z3341
Test: `FileColumnsTest.eachValueLandsUnderItsOwnNameOrTheLoadFails`

After `b10` with `id, body`, a load of `b11` with `id, due` by `SELECT *` put `due` in the second column. 0.4.0 put it in the third, so this was what remained of Z3341.

Z2303 has the same paths and shapes, and wants the opposite: `shop20`'s `cost` in the place of `shop10`'s `price`. The files cannot tell the two apart, but the target can.
If the statement fills a column of the new key's name, beyond the places of the known keys, `FeedChoice` goes on from the earlier folder. The first test was seen to fail before the fix. No tester has tried it.

In 0.6.0, [columns by name](../../columns-by-name.md) replaced this mechanism and its test.
