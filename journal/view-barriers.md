# A view is a barrier that comparisons may pass

## The problem
With `SELECT` on a view alone, `WHERE 1 / (pay - 3000) < 9` failed if a hidden row was paid 3000, and `EXPLAIN ANALYZE` counted that row at the scan.

| option | why it lost |
|---|---|
| An option on the view, as in PostgreSQL | The default would leak. |
| Push nothing into the view | `WHERE id = 3` would read 2 billion rows, and ask a model predicate in the view about each. |
| Plan with nothing pushed, and use comparisons only to skip files | It hides the most, but still makes every call inside the view. |

The binder puts a barrier on a view if the user may not read one of its tables. Only terms from a short list that cannot fail pass it, as
filters, sort keys or join keys. The view's model predicates are finished below it, since steps of one call operator may swap. Its select list
stays above, so model columns are as lazy as ever. EXPLAIN then prints no row counts anywhere, because an estimate above the barrier follows from
those below, and it samples a view only as a whole.

What remains is what the pushed comparisons change: time, bytes read, the estimate from file bounds, and calls spared inside the view.
