# Large steps take turns

**Problem.** `OutsideInputsTest` reads each kind of outside input thirty times at once, on nodes of 1 GB, beside a bystander. In its first run, 6 of 18 inputs ended a node ([Z3549](bugs/fixed/Z3549-large-inputs-end-a-node.md)).
Most of that memory is taken before a statement is admitted, while its files are sampled, or inside a library's decoder, where no operator counts it.

| Option | Outcome |
|---|---|
| Look at the heap before each large value | Arrays already did. Thirty threads all found the same room, and the worker died |
| A `Heap.Claim`, which fails beyond a third of the heap | Not built: one statement's sixteen footers would fail where they fit one after another |
| One large step at a time, each looking at the heap | Chosen |

A `LargeStep` is told how much it may take. From a thirty-second of the heap, it waits for the node's one turn, and fails with 53200 unless there is room. What earlier steps have built is on the heap by then, so nothing is tracked after the step.
A step can wait for a client or a store, so after 10 s the next takes the turn. At first all went on at once ([Z3940](bugs/Z3940-large-steps-go-at-once.md)).

It guards CSV and JSON records, a CSV file's first lines, xz dictionaries, Parquet footers and lists, arrays, `read_file` and a lake table's properties.

**Wrong guess.** Turns for arrays alone did not save the worker: Parquet's decoder had taken the memory before.

**Cost.** Large values are decoded on one core. Of thirty reads of CSV fields of 10 MB, 4 to 8 ran and the rest failed with 53200, since a reader keeps its buffer while it waits.

## Lesser steps
Steps below the threshold are uncounted, and so is what a large one has built before it waits ([Z3940](bugs/Z3940-large-steps-go-at-once.md)). In one attempt, a step of over a 1,024th of the heap took its size out of a shared eighth, with no wait, and counted as large if that was used up.
**It was undone,** since slow clients then held up everyone ([Z4460](bugs/fixed/Z4460-slow-clients-take-the-share.md)), which is worse than a full heap that was never seen to fail a node.

The coordinator's heap in use after a full collection, in MB of 524, with thirty reads at once. The ranges are of two runs before and five afterwards, on a busy machine:

| Input | Without the share | With it |
|---|---|---|
| CSV fields of 10 MB, plain and gzipped | 391 to 419 | 365 to 379 |
| One CSV field of 300 MB | 382 to 435, and half of the reads failed with 53200 | 111 to 156, and all got 54000 |
| 1,500 columns | 348 to 365 | 298 to 357 |
| xz dictionaries of 64 MB | 399 to 400 | 391 to 405 |

**Tried and dropped.** A step for copying a long line into its page made readers queue again with the line in hand. Half of thirty reads of long JSON fields then failed, where none did without it, and the worker held 372 MB instead of 269. Two of the five runs had it.
