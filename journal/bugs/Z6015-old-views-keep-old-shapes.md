# Z6015. Views of earlier releases leave added columns out of a whole row, and quote ids of mixed kinds
Status: open
Found by: an independent tester (a model), reading the limits of fixed bugs
Test: `none`

The fixes of [Z342](fixed/Z342-whole-row-of-a-view-is-stale.md) and [Z5111](fixed/Z5111-mixed-file-quotes-ids.md) apply only to views that were made after them. An older view's `to_jsonb(t)` lacks the columns that were added since, and its JSON key of mixed kinds stays `jsonb`.

`CREATE OR REPLACE` mends such a view, or for the key's type, creating it again. Changing it unasked would change its texts, and so buy its answers again. No fix has been tried.
