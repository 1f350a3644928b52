# Z2614. A reader's settings give the texts that a view withholds
Status: fixed
Found by: an independent tester (a model), on privileges and erasure
Test: `ReaderSettingsTest.aViewThatWithholdsByAnAnswerIsRefused`

A view showed `CASE WHEN ai_filter(body, ...) THEN '[withheld]' ELSE body END`. Under `model_cache = 'only'` its reader got all 97 flagged texts,
since the session's settings made the view's calls NULL. The `null` policy did the same for a refused text.

`SecretViews` now marks such a view's calls as required, and a required call without an answer fails the statement. The mark is in no answer's key.

Requiring every call of every such view would have taken the `null` policy from views that only show a summary. So `MissingAnswers` follows a NULL through
the view, and marks it unless that surely only drops rows, or gives NULLs and constants. It errs towards failing: `id IN (SELECT ... WHERE ai_filter(...))` is marked, and so are a marked view's other calls.

An independent tester (a model) then found Z3381 and [Z3382](Z3382-null-policy-fails-safe-views.md).

Fixed later: [Z3381](Z3381-view-chooses-rows-by-an-answer.md). A view that chooses among rows by an answer shows withheld texts.

Since [Z3562](Z3562-calls-count-hidden-rows.md) was fixed, a view that decides by an answer what to show is refused to such a reader, and the mechanism above is gone.
