# Z5920. The upgrade replaces the random answers of an old view of a view
Status: open
Found by: an independent tester (a model), in the closing checks of 0.6.0
Test: `none`

A store of 0.3.0 has these two views, where the model `warm` has a temperature of 0.7:

```sql
CREATE MATERIALIZED VIEW cleaned AS SELECT id, ai_complete('clean ' || body) AS body FROM tickets;
CREATE MATERIALIZED VIEW drafts AS SELECT id, ai_complete('draft ' || body, model => 'warm') AS answer FROM cleaned;
```

After the upgrade to 0.6.0, refreshing `cleaned` and then `drafts` replaced all 200 of the second's answers, with 200 calls, though no row had changed. 0.5.0 keeps them, so this brings back part of [Z2556](fixed/Z2205-stacked-views-pay-again.md).
Views that 0.5.0 created keep their answers. So does an old one over a table, or over a view that has not been refreshed. Views of 0.4.0 were not tried.

The cause is known only from reading. Such an old view finds its random answers by the files that it reads, and `Refresh.mustKeepItsFiles` exists to leave those alone.
But `notesTexts` is true for the lower view, which so gains the hidden column of texts' digests, and that rewrites its files. The likely fix is to leave that column out while a reader holds random answers in pieces.

It was found after the release's last change of behaviour, so it has neither that fix nor a test yet. The test belongs with those that open stores of earlier releases.
