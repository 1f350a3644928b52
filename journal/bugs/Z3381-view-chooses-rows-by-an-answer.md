# Z3381. A view that chooses among rows by an answer shows withheld texts
Status: open
Found by: an independent tester (a model), on the fixes of views and queries
Test: `ReaderSettingsTest.aMissingAnswerFailsAViewThatChoosesAmongRowsByIt`

Under `model_cache = 'only'`, 8 of 32 views gave flagged texts, such as `(array_agg(body ORDER BY ai_filter(...)))[1]`. This is no regression.
`MissingAnswers` ([Z2614](Z2614-reader-loosens-a-view.md)) assumes that an aggregate or a window shows no more by itself, and that a LIMIT is safe when its input loses rows.

No fix was tried. Marking all of those would take the `null` policy from ordinary reports.
