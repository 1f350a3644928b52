# Z3500. A folder that an unstored answer about its rows keeps out counts as loaded
Status: fixed
Found by: the developer who fixed Z3346
Test: `FilteredLoadsTest.aConditionOnAPathMustChooseWholeFiles`

One condition uses a path, a row's own values and a model's answer that is not stored: above temperature 0, with `agreement`, or under `model_cache = off`. A file whose rows all failed it was recorded.
The query that finds such files ([the design](../../files-that-count-as-loaded.md)) does not ask for such answers again, so it took them to pass.

If the path's part is one that a file waits for, as in `day < current_date OR ai_filter(...)`, the load now fails with 0A000 when a file depends on such an answer. The first two tests were seen to fail first.
An answer that only judges a row with its path, as `ai_filter(filename || body)` does, is final as before.

**Cost.** Such a load fails even if the answers would have let the file in, or if its day will never come. Carrying each row's file through the write was weighed, and not built: a rejected file would be asked about in every run, until it passed by chance.

From the code, we had thought that such answers are bought twice if a gate needs them. Under `model_cache = off`, two such statements each bought two answers for two rows (`FilteredLoadsTest.anAnswerThatIsNotStoredIsBoughtOnceThoughAGateNeedsIt` has one). So the refusal may be avoidable there. Other unstored answers were not tried.

This fix has since given way to [the declared rules](../../which-files-load.md), which refuse such a statement and give its rewrite.
