# Changing a view without buying its history again

**Problem.** A tester (a model) added one plain column to a view of 1,990 summaries, and bought all 1,990 again, since only a new view could have it. One new label asked about all 12,000 tickets.
`EXPLAIN REFRESH` showed 24,000 calls for a refresh that made 12,000, and `DROP` said nothing of what it threw away.

## Replacing the query

| option | judgement |
|---|---|
| A new relation and table, which takes over the generation of answers | Grants, rules, indexes and pins all go by the old ids, and each would have to be moved |
| **The same table, with other columns** | Built. A column whose name and type stay keeps its field, and so its rule and its old values, which `EXCEPT WHERE` needs |

Views above now find a materialized view's columns by name, since those move and are never renamed. Two things would still have bought random answers again.
Their keys hold the call's number in the text, so each refresh records its calls, and the next gives each the number that it had. And a view above knows a row by its identity, so [equal rows](kept-identities.md) are now compared without the new columns.

## Where kept answers live

| option | judgement |
|---|---|
| Copy them into the store under the new question's keys | A kept answer could not be told from a real one, and `EXCEPT WHERE` would have to delete from a store that only adds |
| Look under each earlier question at every refresh | The picked texts still need a lasting list. Every later call pays for more look-ups, and the call path would have to learn of it |
| **A table for each call, of a text's digest and its answer** | Built. The query reads it by a subquery, so the planner, pieces, backups and the collector need nothing new. The price is a join at each refresh, and a text that left the source before `KEEP ANSWERS` counts as new when it returns |

## Which text a row had

`EXCEPT WHERE` reads the view's rows, which need not show their texts. A row's [trace](refresh-by-rows.md) fails once its source row is edited, and many views have none. The source's old version is gone after a day.
So each row has a hidden digest of each text, 16 bytes, salted because other engines may read the files. A view of 0.5.0 needs one refresh to get them.

The rows alone are not enough: `WHERE ai_classify(...) <> 'spam'` leaves out just the texts that it must not ask about again. So each refresh also records its questions, with the labels that it read,
and `KEEP ANSWERS` looks up the source's texts under the earlier one. It looks only among the view's own answers, or another statement's would be kept for a new text.

## Counting for EXPLAIN

A sample of the inputs cannot evaluate labels from a table, and sees little of a few misses among many hits. EXPLAIN now runs each call site's input with look-ups alone, and counts the distinct misses.
The first version counted a call once for each place where it was written, 32 for 26: equal calls with a subquery are different sites. It now groups them by the question that they turn out to ask.

`KeptAnswersTest` runs random histories against a plain model of what each text keeps. Rows, calls and EXPLAIN's count must all be exact.
Over 300,000 rows with 250,000 texts, a new label with 2.5% of the texts picked took 6,246 calls and 4 s, on two workers of a busy machine. EXPLAIN said 6,246, in 2.9 s.

## What stands in the way

- A call behind a filter on a missing answer cannot be counted, and is estimated. So is a refresh of over ten million calls, whose count would read every text.
- A text that is computed, as by `strip_html`, is computed twice: for its digest and for its call.
- Each refresh joins its rows to the whole table of kept answers, even if it has few.
- `DROP`'s figure adds up what refreshes bought, and what the first one copied. The store cannot count a namespace without reading it.
