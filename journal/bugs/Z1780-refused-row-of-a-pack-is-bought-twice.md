# Z1780. A refused row of a pack is bought twice
Status: open
Found by: a developer (a model), and confirmed by an independent tester (a model)
Test: `GoodRowsTest.aRefusedRowOfAPackIsBoughtOnce`

The promises say that a billed refusal is bought once. With `pack_rows`, a refused or filtered row is billed in its pack, and again when it is asked about alone.

Ten such rows among 10,000 were in 20 billed requests with `pack_rows = 16`, and in 10 without. Either way, ten rows became NULL.

A refusal of a whole pack does not say which row caused it, so this may have to stay as a limit.

In a pool it is now bought once more, at [a second gateway](../second-opinions.md).

No fix is possible while the pack is refused whole. Its reply is the same whichever row is bad, so each good row must be asked about again, and only a second refusal shows which row is not good.
