# Z3245. A numbered folder's new key takes the place of one that it lacks
Status: open
Found by: the developer who fixed Z3341
Test: `LaterLoadsTest.aNumberedFoldersNewKeyDoesNotTakeThePlaceOfOneThatItLacks`

After `b10` with `id, body`, a load of `b11` with `id, due` by `SELECT *` puts `due` in the second column. 0.4.0 put it in the third, so this is what remains of Z3341.

Z2303 has the same paths and shapes, and wants the opposite: `shop20`'s `cost` in the place of `shop10`'s `price`. Only a refusal of such a `SELECT *`, or a name for the feed, could serve both. Neither was tried.
