# Z5920. The upgrade replaces the random answers of an old view of a view
Status: fixed
Found by: an independent tester (a model), in the closing checks of 0.6.0
Test: `none`. No stored archive has such a pair of views, so it is checked by a script that builds 0.3.0

A store of 0.3.0 has these two views, where the model `warm` has a temperature of 0.7:

```sql
CREATE MATERIALIZED VIEW cleaned AS SELECT id, ai_complete('clean ' || body) AS body FROM tickets;
CREATE MATERIALIZED VIEW drafts AS SELECT id, ai_complete('draft ' || body, model => 'warm') AS answer FROM cleaned;
```

After the upgrade to 0.6.0, refreshing `cleaned` and then `drafts` replaced all 200 of the second's answers, with 200 calls, though no row had changed. 0.5.0 keeps them, so this brings back part of [Z2556](Z2205-stacked-views-pay-again.md).
Views that 0.5.0 created keep their answers. So does an old one over a table, or over a view that has not been refreshed. Views of 0.4.0 were not tried.

**Cause.** Such an old view keeps its random answers only while the files that it reads stay. The lower view gained the hidden column of texts' digests, and that rewrote its files.

**Fix.** A view gains that column only once no reader holds random answers in pieces. If those files are rewritten for any other reason, the reader's refresh is [refused](Z6001-old-views-lose-random-answers.md).

**What it cost.** Until then the lower view cannot use `KEEP ANSWERS`, which fails with 0A000.
