# Z3381. A view that chooses among rows by an answer shows withheld texts
Status: fixed
Found by: an independent tester (a model), on the fixes of views and queries
Test: `ReaderSettingsTest.aViewThatWithholdsByAnAnswerIsRefused`

Under `model_cache = 'only'`, 8 of 32 views gave flagged texts, such as `(array_agg(body ORDER BY ai_filter(...)))[1]`.
`MissingAnswers` ([Z2614](Z2614-reader-loosens-a-view.md)) assumed that an aggregate or a window shows no more by itself, and that a LIMIT is safe when its input loses rows.

It now [follows what they pick from](../../hidden-rows.md#missing-answers). The first test was seen to fail. No tester has tried the fix.

Since [Z3562](Z3562-calls-count-hidden-rows.md) was fixed, a view that decides by an answer what to show is refused to such a reader, and the mechanism above is gone.
