# Z3500. A folder that an unstored answer about its rows keeps out counts as loaded
Status: open
Found by: the developer who fixed Z3346
Test: `FilteredLoadsTest.aFileThatSuchAnAnswerAboutItsRowsKeepsOutByItsPathIsNotLost`

One comparison uses a path, a row's own values and a model's answer that is not stored: above temperature 0, with `agreement`, or under `model_cache = off`. A file whose rows all fail it is recorded.

The query that finds such files ([the design](../files-that-count-as-loaded.md)) would buy every answer again, and might get others. Refusing would take away `ai_filter(filename || body)` at any temperature, which judges rows and is right.
A fix must carry each row's file through the write itself. That was weighed, and not built.

By the code, such answers are also bought twice if a gate needs them, as in `GROUP BY` an answer with `HAVING max(day) < 3`. And a numeric folder that is picked by `=` is taken for a kind, so a second reading whose values are written records it.
