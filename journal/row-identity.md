# An identity for each row

**Problem.** Samples drew by a row's file and position, and a view found a random answer only by keeping its piece. Deleting one row of 12,000 rewrote their file and cost 686 calls (Z780),
and `OPTIMIZE` of a source changed every random answer of a view (Z781). Files could not be merged unasked while that was so.

## Where it is kept

| Option | Judgement |
|---|---|
| Iceberg format 3, with `_row_id` | Ids are dealt out at the commit, so a transaction's own rows would change theirs at each lost race. Old files would get new draws. Format 3 also needs deletion vectors, and fewer engines read it |
| A hash of the row's values | Equal rows would be drawn together |
| Ranges of moved rows in the footer | Small for a merge, but an `UPDATE` interleaves rows, and the footer is read for every scan |
| **The first file's name and the position in it, as two more Parquet columns** | A file of new rows stores nothing, so old files keep their draws. The field ids are in no schema, and PyIceberg reads past them |

None but the last was built. The writer fills in the identity of new rows among moved ones, so a reader takes a file's columns or its places, and never mixes them.

Iceberg keeps an id through an update of the row itself. Here an updated row is a new row, as in PostgreSQL's samples. Carrying the identity through the table of changes would have altered the plans of unfinished `UPDATE` jobs, and so discarded their pieces.

## Random answers

Superseded by [one key for all random answers](one-key-for-random-answers.md).

Numbering rows in the scan operator covers only calls straight above a scan. So the planner computes the key, from the same origins as a sample, and joins and groups have one too.
It runs last, since before the calls are placed one call can stand in several nodes. The key therefore follows the plan: it survives a swap of a join's sides, but not a renumbering of the call sites.

Keys of paid answers must not change, so only generations of answers that are claimed from now on are keyed by row. The mark is on the claim and not on the view, because an unfinished `CREATE` job has a claim and no view yet.
