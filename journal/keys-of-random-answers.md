# A refresh that never replaces a random answer

**Problem.** A refresh looks up each row's random answer by a key, and buys one where it finds none. So whatever changed a key, or lost a file, replaced paid answers without a word.
Testers (models) found seven ways: Z6400, Z6403, Z6002, Z5920, Z6000, Z6001 and Z6552. Each earlier fix had rebuilt the keys for one more case.

## Telling a lost answer from a new row

No option was timed. They were judged by the cases that they get wrong.

| option | judgement |
|---|---|
| Count the misses first, as `EXPLAIN REFRESH` does | New rows miss too, and so do updated ones |
| Refuse a miss if an old row is equal in its other columns | An edited text that the view does not show looks just like that, so ordinary nights would fail |
| Store the list of answered keys with the view | It shows a lost file, but not a changed key, which is in no list. It also doubles what a refresh writes |
| **Record what the keys are made of, and have the store report its losses** | Built. Both are known before any call, and neither depends on the data |

A key is a digest of a call's number and of its row's origin. `ViewDraws` gives each call the number of the earlier one that is most like it: by model, arguments and stored columns, then by the view's columns that it reaches, then by the rows below it and the expression around it.

`KeyLayouts` describes each part of the origin by the stored columns that it is made from. A second hash has its functions and constants. That only breaks ties, as between `id % 2` and `id % 3`:
a folded `current_date` changes it every day, and a refresh must not fail for that. A later plan takes the parts in the recorded order, so keys that 0.6.0 made stay as they are. Sorting the parts once and for all would have changed those.

A scalar subquery with `LIMIT 1` becomes a left join, and its row was a part of the key. New calls leave it out. An unfinished job of 0.6.0 does not, since it has paid under the longer keys.

## Answers that only the rows have

Where no key can be rebuilt, the view's rows still show the answers. But they do not show their texts, so nothing proves that a text is still the one that was answered.
The sources' times do not either: a table may have changed between a refresh's snapshot and its commit, and a file may be moved in with an old time. So the owner declares it, with `KEEP ANSWERS`.

The answers go into a [table of kept answers](changing-a-view.md), by a digest of the row's new origin and its arguments. Later refreshes need no more guessing, and an edited row gets a new answer as usual.
Writing them into the answer store would have spared later refreshes a join, but needs a way to store an answer that no request gave.

## What stands in the way

- A call under `trim()`, or one that a condition uses, cannot be read back from the rows. A new join below it can only be refused.
- A refresh notices that all of a namespace's files are gone. If only some are, together with every manifest, nothing names them any more. That is also how an administrator gives them up.
- A view of 0.6.0 has no record until its first refresh or replacement. A plain view below it that was replaced before then is not seen.
- Only the first 200 rows of a `VALUES` list are recorded.
- A view of 0.4.0 that 0.5.0 never refreshed passes the check if 0.5.0 could have keyed its call, as in a subquery, though no answer is stored there.
